package dev.tallowpay.store.state;

import dev.tallowpay.store.state.records.HeadRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Finds owners: among those touched since the last save, then in the cache, then in the table. A busy
 * owner is parsed and written once for many commands.
 */
final class Owners {
    /** Few enough that they die young, and are still in the processor's cache when saved. */
    private static final int MANY = 256;

    private static final byte[] NO_HEAD = {};

    private final Table table;
    private final HeadCache cache;
    private final Map<String, Owner> touched = new HashMap<>();

    Owners(Table table, HeadCache cache) {
        this.table = table;
        this.cache = cache;
    }

    Owner forWriting(String name) {
        Owner owner = touched.get(name);
        if (owner == null) {
            owner = load(name);
            touched.put(name, owner);
        }
        return owner;
    }

    /** Keeps no objects, so reads alone never make a save due. */
    Owner forReading(String name) {
        Owner owner = touched.get(name);
        return owner == null ? load(name) : owner;
    }

    /** No caller may still hold an owner. */
    void saveIfMany() {
        if (touched.size() >= MANY) {
            save();
        }
    }

    void save() {
        for (Owner owner : touched.values()) {
            if (owner.isChanged()) {
                byte[] head = owner.toRecord().toByteArray();
                table.put(owner.key(), head);
                cache.put(owner.key(), head);
            }
        }
        touched.clear();
    }

    private Owner load(String name) {
        byte[] key = StorageKeys.owner(name);
        byte[] head = cache.get(key);
        if (head == null) {
            head = Objects.requireNonNullElse(table.get(key), NO_HEAD);
            cache.put(key, head);
        }
        return new Owner(table, name, key, Records.parse(HeadRecord.parser(), head));
    }
}
