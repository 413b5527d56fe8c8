/**
 * Finds, records and signals this machine's processes. A pid alone may be another process's, so {@link ProcessId}
 * confirms it before any signal.
 */
package dev.tallowpay.cluster.process;
