/**
 * The generator's connections. Devices share a few sockets and must fare as if each had its own; or each has one, in a
 * {@link SocketHolder} process.
 */
package dev.tallowpay.harness.load.http;
