package dev.tallowpay.store.state;

import dev.tallowpay.store.state.records.HeadRecord;
import java.util.Objects;

/** Owners' heads as they were last saved, through a cache. Many owners have none, which the filter of keys can tell. */
record Heads(Table table, HeadCache cache, KeyHashes hashes, ShardKeyFilter filter) {
    private static final byte[] NONE = {};

    HeadRecord get(byte[] key) {
        if (hashes.coversHeads() && !filter.mayContain(StorageKeys.shortHash(key))) {
            return HeadRecord.getDefaultInstance();
        }
        byte[] head = cache.get(key);
        if (head == null) {
            head = Objects.requireNonNullElse(table.get(key), NONE);
            cache.put(key, head);
        }
        return Records.parse(HeadRecord.parser(), head);
    }

    void put(byte[] key, HeadRecord record, boolean first) {
        if (first) {
            int hash = StorageKeys.shortHash(key);
            filter.add(hash);
            hashes.add(hash);
        }
        byte[] head = record.toByteArray();
        table.put(key, head);
        cache.put(key, head);
    }
}
