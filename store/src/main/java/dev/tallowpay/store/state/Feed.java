package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.state.records.ChunkRecord;
import dev.tallowpay.store.state.records.FeedRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * A gapless list with positions from 1, appended to at one end and perhaps trimmed at the other.
 *
 * <p>The newest entries live in the feed's own record, and older ones are sealed into chunks. So most
 * appends cost no row of their own, and an entry that is trimmed soon never reaches a chunk. Where
 * chunks begin and end may differ between replicas; nothing that is read depends on it.
 */
final class Feed {
    private final Table chunks;
    private final byte[] prefix;
    private final int chunkBytes;
    private final List<ByteString> newest;
    private int newestBytes;
    private long length;
    private long trimmedThrough;

    Feed(Table chunks, byte[] prefix, int chunkBytes, FeedRecord stored) {
        this.chunks = chunks;
        this.prefix = prefix;
        this.chunkBytes = chunkBytes;
        this.newest = new ArrayList<>(stored.getNewestList());
        this.newestBytes = bytesOf(newest);
        this.length = stored.getLength();
        this.trimmedThrough = stored.getTrimmedThrough();
    }

    long length() {
        return length;
    }

    long trimmedThrough() {
        return trimmedThrough;
    }

    void append(ByteString entry) {
        newest.add(entry);
        newestBytes += bytesOf(entry);
        length++;
        sealIfOver(chunkBytes);
    }

    void sealIfOver(int bytes) {
        if (newestBytes > bytes) {
            chunks.put(
                    StorageKeys.chunk(prefix, length),
                    ChunkRecord.newBuilder().addAllEntries(newest).build().toByteArray());
            newest.clear();
            newestBytes = 0;
        }
    }

    /** One page of the entries after a position, which must not be before the trimmed ones end. */
    List<ByteString> read(long after, int limit) {
        Page<ByteString> page = new Page<>(limit);
        if (Long.compareUnsigned(after, length) >= 0) {
            return page.items();
        }
        if (after < sealedThrough()) {
            chunks.scan(prefix, StorageKeys.chunk(prefix, after + 1), (key, value) -> {
                List<ByteString> entries =
                        Records.parse(ChunkRecord.parser(), value).getEntriesList();
                fill(page, entries, StorageKeys.lastPositionOf(key), after);
                return !page.isFull();
            });
        }
        fill(page, newest, length, after);
        return page.items();
    }

    /** Forgets the entries up to a position, which must not be past the end. */
    void trim(long through) {
        if (through <= trimmedThrough) {
            return;
        }
        long sealedThrough = sealedThrough();
        if (trimmedThrough < sealedThrough) {
            deleteChunks(through);
        }
        if (through > sealedThrough) {
            List<ByteString> gone = newest.subList(0, (int) (through - sealedThrough));
            newestBytes -= bytesOf(gone);
            gone.clear();
        }
        trimmedThrough = through;
    }

    FeedRecord toRecord() {
        return FeedRecord.newBuilder()
                .setLength(length)
                .setTrimmedThrough(trimmedThrough)
                .addAllNewest(newest)
                .build();
    }

    private long sealedThrough() {
        return length - newest.size();
    }

    private void deleteChunks(long through) {
        List<byte[]> spent = new ArrayList<>();
        // Starting after the trimmed entries skips the tombstones of earlier trims.
        chunks.scan(
                prefix,
                StorageKeys.chunk(prefix, trimmedThrough + 1),
                (key, value) -> StorageKeys.lastPositionOf(key) <= through && spent.add(key));
        spent.forEach(chunks::delete);
    }

    private static void fill(Page<ByteString> page, List<ByteString> entries, long lastPosition, long after) {
        int first = (int) Math.max(0, entries.size() - (lastPosition - after));
        for (int i = first; i < entries.size() && !page.isFull(); i++) {
            page.add(entries.get(i), entries.get(i).size());
        }
    }

    private static int bytesOf(List<ByteString> entries) {
        int bytes = 0;
        for (ByteString entry : entries) {
            bytes += bytesOf(entry);
        }
        return bytes;
    }

    /** With its tag and length, so that empty entries fill a chunk too. */
    private static int bytesOf(ByteString entry) {
        return entry.size() + 2;
    }
}
