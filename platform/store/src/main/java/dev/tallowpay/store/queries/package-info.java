/** Answers reads, which do not go through the log. */
package dev.tallowpay.store.queries;
