/**
 * A replica's side of backups, the books and recounts: a checkpoint at a given time, kept while a command asks about
 * it.
 */
package dev.tallowpay.store.cut;
