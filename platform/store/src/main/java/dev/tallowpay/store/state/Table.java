package dev.tallowpay.store.state;

import dev.tallowpay.store.state.WriteBuffer.Write;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sorted keys and values: the database, seen through the buffer being flushed and the one being filled. */
final class Table {
    /** A scan sorts this many buffered keys at a time. After an import, one range can hold a whole buffer's. */
    private static final int SCAN_STEP_KEYS = 256;

    private final Database database;
    private final FileAccess access = new FileAccess();
    private WriteBuffer filling;

    /** Empty unless a flush is under way. */
    private WriteBuffer flushing;

    private @Nullable Consumer<byte[]> watcher;

    Table(Database database, Arena memory) {
        this.database = database;
        this.filling = new WriteBuffer(memory);
        this.flushing = new WriteBuffer(memory);
    }

    FileAccess access() {
        return access;
    }

    byte @Nullable [] get(byte[] key) {
        Write write = filling.get(key);
        if (write == null) {
            write = flushing.get(key);
        }
        if (write != null) {
            return write.value();
        }
        if (access.memoryOnly()) {
            return database.getCached(key);
        }
        long start = System.nanoTime();
        byte[] value = database.get(key);
        access.readSince(start);
        return value;
    }

    void put(byte[] key, byte[] value) {
        write(key, value);
    }

    void delete(byte[] key) {
        write(key, null);
    }

    /** It is told each key that is written from now on. Null ends that. */
    void watch(@Nullable Consumer<byte[]> next) {
        watcher = next;
    }

    private void write(byte[] key, byte @Nullable [] value) {
        filling.put(key, value);
        if (watcher != null) {
            watcher.accept(key);
        }
    }

    /** Visits the keys that have the prefix and are not less than {@code from}. */
    void scan(byte[] prefix, byte[] from, Visitor visitor) {
        byte[] start = Arrays.compareUnsigned(from, prefix) > 0 ? from : prefix;
        byte[] end = StorageKeys.endOf(prefix);
        boolean wantsMore = true;
        while (wantsMore && Arrays.compareUnsigned(start, end) < 0) {
            NavigableMap<byte[], Write> buffered = WriteBuffer.newSortedMap();
            flushing.collect(start, end, SCAN_STEP_KEYS, buffered);
            filling.collect(start, end, SCAN_STEP_KEYS, buffered);
            byte[] until = buffered.size() < SCAN_STEP_KEYS ? end : StorageKeys.successor(buffered.lastKey());
            wantsMore = merge(start, until, buffered, visitor);
            start = until;
        }
    }

    /** Returns false if the visitor stopped it. */
    private boolean merge(byte[] start, byte[] end, NavigableMap<byte[], Write> buffered, Visitor visitor) {
        Visitor merging = (key, value) -> {
            boolean overwritten = buffered.containsKey(key);
            return drain(buffered.headMap(key, true), visitor) && (overwritten || visitor.visit(key, value));
        };
        boolean wantsMore =
                access.memoryOnly() ? database.scanCached(start, end, merging) : database.scan(start, end, merging);
        return wantsMore && drain(buffered, visitor);
    }

    int bufferedBytes() {
        return filling.sizeBytes();
    }

    /** Sets the writes so far aside. Nothing changes them until {@link #endFlush}. */
    WriteBuffer beginFlush() {
        WriteBuffer full = filling;
        filling = flushing;
        flushing = full;
        return full;
    }

    /** Call once the database holds what was set aside. */
    void endFlush() {
        flushing.clear();
    }

    private static boolean drain(NavigableMap<byte[], Write> writes, Visitor visitor) {
        for (var write = writes.pollFirstEntry(); write != null; write = writes.pollFirstEntry()) {
            byte[] value = write.getValue().value();
            if (value != null && !visitor.visit(write.getKey(), value)) {
                return false;
            }
        }
        return true;
    }
}
