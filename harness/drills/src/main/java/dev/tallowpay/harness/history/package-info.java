/** The files of a run's record, which the load generator writes and the checker reads. */
package dev.tallowpay.harness.history;
