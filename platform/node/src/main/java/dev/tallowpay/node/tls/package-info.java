/** A process's certificates. New files are put in force while it runs, and only after a trial handshake. */
package dev.tallowpay.node.tls;
