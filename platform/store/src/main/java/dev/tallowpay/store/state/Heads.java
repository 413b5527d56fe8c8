package dev.tallowpay.store.state;

import dev.tallowpay.store.state.records.HeadRecord;
import java.util.Objects;

/** Owners' heads as they were last saved, through a cache. */
record Heads(Table table, HeadCache cache) {
    private static final byte[] NONE = {};

    HeadRecord get(byte[] key) {
        byte[] head = cache.get(key);
        if (head == null) {
            head = Objects.requireNonNullElse(table.get(key), NONE);
            cache.put(key, head);
        }
        return Records.parse(HeadRecord.parser(), head);
    }

    void put(byte[] key, HeadRecord record) {
        byte[] head = record.toByteArray();
        table.put(key, head);
        cache.put(key, head);
    }
}
