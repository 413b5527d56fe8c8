/** Decides when a machine keeps rehearsed processes, and how many. See journal/rehearsed-processes.md. */
package dev.tallowpay.cluster.standby;
