/** Strict JSON, read and written in place. Setting up a general parser costs more than reading a checkout. */
package dev.tallowpay.gateway.json;
