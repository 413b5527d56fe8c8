/**
 * Launches, finds and stops this machine's processes. Commands and the agent take turns by the folder's lock. A pid
 * alone may be another process's, so {@link ProcessId} confirms it before any signal.
 */
package dev.tallowpay.cluster.process;
