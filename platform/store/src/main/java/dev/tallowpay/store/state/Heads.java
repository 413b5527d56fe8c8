package dev.tallowpay.store.state;

import dev.tallowpay.store.state.records.HeadRecord;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Owners' heads as they were last saved, through a cache. Many owners have none, which the filter of keys can tell. */
record Heads(Table table, HeadCache cache, KeyHashes hashes, ShardKeyFilter filter) {
    private static final byte[] NONE = {};

    HeadRecord get(byte[] key) {
        if (hasNone(key)) {
            return HeadRecord.getDefaultInstance();
        }
        byte[] head = cache.get(key);
        if (head == null) {
            head = Objects.requireNonNullElse(table.get(key), NONE);
            cache.put(key, head);
        }
        return noted(key, Records.parse(HeadRecord.parser(), head));
    }

    /** A hint for any thread. */
    boolean mayBeOnDisk(byte[] key) {
        return !cache.mayHave(key) && !hasNone(key);
    }

    /** A hint for any thread, about a head that has been used since the start. */
    boolean mayHaveSeparateRows(byte[] key) {
        return filter.mayContain(markOfSeparateRows(key));
    }

    private boolean hasNone(byte[] key) {
        return hashes.coversHeads() && !filter.mayContain(StorageKeys.shortHash(key));
    }

    private HeadRecord noted(byte[] key, HeadRecord head) {
        if (head.getRowsMovedOut()) {
            filter.add(markOfSeparateRows(key));
        }
        return head;
    }

    private static int markOfSeparateRows(byte[] key) {
        return ~StorageKeys.shortHash(key);
    }

    /** With a head that was saved elsewhere; null deletes. */
    void replace(byte[] key, byte @Nullable [] head) {
        if (head == null) {
            table.delete(key);
            cache.put(key, NONE);
        } else {
            put(key, head, true);
        }
    }

    void put(byte[] key, HeadRecord record, boolean first) {
        put(key, noted(key, record).toByteArray(), first);
    }

    private void put(byte[] key, byte[] head, boolean first) {
        if (first) {
            int hash = StorageKeys.shortHash(key);
            filter.add(hash);
            hashes.add(hash);
        }
        table.put(key, head);
        cache.put(key, head);
    }
}
