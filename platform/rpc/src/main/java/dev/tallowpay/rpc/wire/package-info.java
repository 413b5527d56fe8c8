/** Protobuf read and written in place, for the few messages that every request pays for. */
package dev.tallowpay.rpc.wire;
