package dev.tallowpay.store.table;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.ChunkRecord;
import dev.tallowpay.store.api.v4.FeedRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * A gapless list with positions from 1, appended to at one end and perhaps trimmed at the other.
 *
 * <p>The newest entries live in memory and in the feed's own record, and older ones are sealed into chunks. So most
 * appends cost no row of their own, and an entry that is trimmed soon never reaches a chunk. Where
 * chunks begin and end may differ between replicas; nothing that is read depends on it.
 */
public final class Feed {
    private static final int RECENT_CHUNKS = 256;

    private final Table chunks;
    private final byte[] prefix;
    private final int chunkBytes;
    /** Where the latest chunks end, after where the one before them does. Those are found without a scan. */
    private final NavigableSet<Long> recentEnds = new TreeSet<>();

    private final OpenChunk newest;
    private int heldBytes;
    private long length;
    private long trimmedThrough;

    public Feed(Table chunks, byte[] prefix, int chunkBytes, FeedRecord stored) {
        this.chunks = chunks;
        this.prefix = prefix;
        this.chunkBytes = chunkBytes;
        this.newest = new OpenChunk(stored.getNewest());
        this.length = stored.getLength();
        this.trimmedThrough = stored.getTrimmedThrough();
    }

    public long length() {
        return length;
    }

    public long trimmedThrough() {
        return trimmedThrough;
    }

    /** So much of its newest entries may stay in memory until it is saved. */
    void hold(int bytes) {
        heldBytes = bytes;
    }

    public void append(ByteString entry) {
        append(Span.of(entry.toByteArray()));
    }

    public void append(Span entry) {
        newest.add(entry);
        length++;
        sealWhileOver(Math.max(heldBytes, chunkBytes));
    }

    private void sealWhileOver(int bytes) {
        while (newest.sizeBytes() > bytes) {
            sealChunk();
        }
    }

    private void sealChunk() {
        if (recentEnds.isEmpty()) {
            recentEnds.add(sealedThrough());
        } else if (recentEnds.size() > RECENT_CHUNKS) {
            recentEnds.removeFirst();
        }
        int count = newest.countOver(chunkBytes);
        long end = sealedThrough() + count;
        recentEnds.add(end);
        chunks.put(StorageKeys.chunk(prefix, end), newest.fields(0, count).toByteArray());
        newest.dropFirst(count);
    }

    /** One page of the entries after a position, which must not be before the trimmed ones end. */
    public List<ByteString> read(long after, int limit) {
        Page<ByteString> page = new Page<>(limit);
        fill(page, after);
        return page.items();
    }

    public void fill(Page<ByteString> page, long after) {
        if (Long.compareUnsigned(after, length) >= 0) {
            return;
        }
        if (after < sealedThrough()) {
            visitChunks(after, (key, value) -> {
                fill(
                        page,
                        Records.parse(ChunkRecord.parser(), value).getEntriesList(),
                        StorageKeys.lastPositionOf(key),
                        after);
                return !page.isFull();
            });
        }
        for (int i = (int) Math.max(0, after - sealedThrough()); i < newest.count() && !page.isFull(); i++) {
            ByteString entry = newest.entry(i);
            page.add(entry, entry.size());
        }
    }

    /** Forgets the entries up to a position, which must not be past the end. */
    public void trim(long through) {
        if (through <= trimmedThrough) {
            return;
        }
        long sealedThrough = sealedThrough();
        if (trimmedThrough < sealedThrough) {
            deleteChunks(through);
        }
        if (through > sealedThrough) {
            newest.dropFirst((int) (through - sealedThrough));
        }
        trimmedThrough = through;
    }

    /** It first seals what the record has no room for. */
    FeedRecord save() {
        sealWhileOver(chunkBytes);
        return FeedRecord.newBuilder()
                .setLength(length)
                .setTrimmedThrough(trimmedThrough)
                .setNewest(ByteString.copyFrom(newest.fields(0, newest.count()).toByteArray()))
                .setNewestCount(newest.count())
                .build();
    }

    private long sealedThrough() {
        return length - newest.count();
    }

    /** Those that hold entries after a position. */
    private void visitChunks(long after, Visitor visitor) {
        if (!isRecent(after)) {
            chunks.scan(prefix, StorageKeys.chunk(prefix, after + 1), visitor);
            return;
        }
        for (long end : recentEnds.tailSet(after, false)) {
            byte[] key = StorageKeys.chunk(prefix, end);
            if (!visitor.visit(key, Objects.requireNonNull(chunks.get(key)))) {
                return;
            }
        }
    }

    private boolean isRecent(long after) {
        return !recentEnds.isEmpty() && after >= recentEnds.first();
    }

    private void deleteChunks(long through) {
        List<byte[]> spent = new ArrayList<>();
        if (isRecent(trimmedThrough)) {
            recentEnds
                    .subSet(trimmedThrough, false, through, true)
                    .forEach(end -> spent.add(StorageKeys.chunk(prefix, end)));
        } else {
            // Starting after the trimmed entries skips the tombstones of earlier trims.
            visitChunks(trimmedThrough, (key, value) -> StorageKeys.lastPositionOf(key) <= through && spent.add(key));
        }
        spent.forEach(chunks::delete);
    }

    private static void fill(Page<ByteString> page, List<ByteString> entries, long lastPosition, long after) {
        for (int i = firstAfter(entries, lastPosition, after); i < entries.size() && !page.isFull(); i++) {
            page.add(entries.get(i), entries.get(i).size());
        }
    }

    /** For any thread: brings the chunks with so many pages after a position into memory, and shows their entries. */
    public void fetch(long after, int pages, Consumer<List<ByteString>> visitor) {
        List<Page<ByteString>> read = new ArrayList<>(List.of(new Page<>(StoreLimits.PAGE_ITEMS)));
        chunks.database().fetch(StorageKeys.chunk(prefix, after + 1), StorageKeys.endOf(prefix), (key, value) -> {
            List<ByteString> entries =
                    Records.parse(ChunkRecord.parser(), value).getEntriesList();
            visitor.accept(entries);
            for (ByteString entry :
                    entries.subList(firstAfter(entries, StorageKeys.lastPositionOf(key), after), entries.size())) {
                if (read.getLast().isFull()) {
                    read.add(new Page<>(StoreLimits.PAGE_ITEMS));
                }
                read.getLast().add(ByteString.EMPTY, entry.size());
            }
            return read.size() <= pages;
        });
    }

    private static int firstAfter(List<ByteString> entries, long lastPosition, long after) {
        return (int) Math.max(0, entries.size() - (lastPosition - after));
    }

    /** For a feed that is new. */
    public void beginAfter(long position) {
        length = position;
        trimmedThrough = position;
    }
}
