/** Asks running nodes and the control group, on any host, and draws conclusions from their answers. */
package dev.tallowpay.cluster.remote;
