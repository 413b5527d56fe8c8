/** A replica's data folder, and the labels that tie it to its cluster, shard and history. */
package dev.tallowpay.store.folder;
