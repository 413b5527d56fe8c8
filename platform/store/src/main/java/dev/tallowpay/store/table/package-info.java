/**
 * Sorted rows on RocksDB. Writes gather in a {@link WriteBuffer}, and reach the {@link Database} as whole files, so
 * RocksDB's memtable and log stay empty. {@link Merger} paces its merges, which would otherwise take whole cores from
 * live work.
 */
package dev.tallowpay.store.table;
