package dev.tallowpay.store.table;

import dev.tallowpay.store.table.WriteBuffer.Write;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Sorted keys and values: the database, seen through the buffer being flushed and the one being filled. */
public final class Table {
    /** A scan sorts this many buffered keys at a time. One range can hold a whole buffer's. */
    private static final int SCAN_STEP_KEYS = 256;

    /** Passing a thousand deleted keys takes about so long. */
    private static final long SLOW_NANOS = 300_000;

    private final Database database;
    private final EmptyRanges empty;
    private final FileAccess access = new FileAccess();
    private WriteBuffer filling;

    /** Empty unless a flush is under way. */
    private WriteBuffer flushing;

    private @Nullable BiConsumer<byte[], byte @Nullable []> watcher;
    private @Nullable Overlay overlay;

    public Table(Database database, Arena memory) {
        this(database, memory, SLOW_NANOS);
    }

    Table(Database database, Arena memory, long slowNanos) {
        this.empty = new EmptyRanges(slowNanos);
        this.database = database;
        this.filling = new WriteBuffer(memory);
        this.flushing = new WriteBuffer(memory);
    }

    public void setOverlay(Overlay rows) {
        overlay = rows;
        filling.cover(rows.changed());
    }

    /** For fetches, which may use it on any thread. It lacks what is not flushed. */
    public Database database() {
        return database;
    }

    public FileAccess access() {
        return access;
    }

    public byte @Nullable [] get(byte[] key) {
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

    public void put(byte[] key, byte[] value) {
        empty.written(key);
        write(key, value);
    }

    public void delete(byte[] key) {
        write(key, null);
    }

    /** Has all files merged once the deletions so far are flushed. Old data would otherwise stay until its tier is full. */
    public void freeDeleted() {
        filling.noteFreesMuch();
    }

    /** It is told each write from now on. Null ends that. */
    public void watch(@Nullable BiConsumer<byte[], byte @Nullable []> next) {
        watcher = next;
    }

    private void write(byte[] key, byte @Nullable [] value) {
        filling.put(key, value);
        tellWatcher(key, value);
    }

    public boolean isWatched() {
        return watcher != null;
    }

    /** The keeper of an {@link Overlay} must tell it each change. */
    public void tellWatcher(byte[] key, byte @Nullable [] value) {
        if (watcher != null) {
            watcher.accept(key, value);
        }
    }

    /** Visits the keys that have the prefix and are not less than {@code from}. */
    public void scan(byte[] prefix, byte[] from, Visitor visitor) {
        scanRange(Arrays.compareUnsigned(from, prefix) > 0 ? from : prefix, StorageKeys.endOf(prefix), visitor);
    }

    /** The range must lie within one {@link StorageKeys#bucket}. The visitor may write the key that it is given. */
    public void scanRange(byte[] from, byte[] end, Visitor visitor) {
        if (!EmptyRanges.isProduct(from)) {
            walk(from, end, visitor);
            return;
        }
        EmptyRanges.Watch watch = empty.new Watch(from, visitor);
        for (byte[] start = empty.firstFrom(from); Arrays.compareUnsigned(start, end) < 0; ) {
            byte[] until = empty.nextBefore(start, end);
            if (!walk(start, until, watch)) {
                return;
            }
            start = empty.firstFrom(until);
        }
        watch.reached(end);
    }

    /** Returns false if the visitor stopped it. */
    private boolean walk(byte[] from, byte[] end, Visitor visitor) {
        byte[] start = from;
        boolean wantsMore = true;
        while (wantsMore && Arrays.compareUnsigned(start, end) < 0) {
            NavigableMap<byte[], Write> buffered = WriteBuffer.newSortedMap();
            flushing.collect(start, end, SCAN_STEP_KEYS, buffered);
            filling.collect(start, end, SCAN_STEP_KEYS, buffered);
            byte[] until = buffered.size() < SCAN_STEP_KEYS ? end : StorageKeys.successor(buffered.lastKey());
            wantsMore = merge(start, until, buffered, visitor);
            start = until;
        }
        return wantsMore;
    }

    private boolean merge(byte[] start, byte[] end, NavigableMap<byte[], Write> buffered, Visitor visitor) {
        Visitor merging = (key, value) -> {
            boolean overwritten = buffered.containsKey(key);
            return drain(buffered.headMap(key, true), visitor) && (overwritten || visitor.visit(key, value));
        };
        boolean wantsMore =
                access.memoryOnly() ? database.scanCached(start, end, merging) : database.scan(start, end, merging);
        return wantsMore && drain(buffered, visitor);
    }

    public int bufferedBytes() {
        return filling.sizeBytes();
    }

    /** Sets the writes so far aside. Nothing changes them until {@link #endFlush}. */
    public WriteBuffer beginFlush() {
        WriteBuffer full = filling;
        full.list();
        filling = flushing;
        flushing = full;
        if (overlay != null) {
            full.cover(overlay.beginFlush());
            filling.cover(overlay.changed());
        }
        return full;
    }

    /** Call once the database holds what was set aside. */
    public void endFlush() {
        flushing.clear();
        if (overlay != null) {
            overlay.endFlush();
        }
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
