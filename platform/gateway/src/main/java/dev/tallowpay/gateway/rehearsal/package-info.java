/** Runs a gateway's code on made-up requests until it is compiled, before its port opens. */
package dev.tallowpay.gateway.rehearsal;
