package dev.tallowpay.store.history.index;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.history.files.DraftFile;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Writes the file of a run, from items in their order. For one thread. Closing it before it is finished deletes it. */
public final class RunOutput implements AutoCloseable {
    private static final int STEP_BYTES = 64 << 10;

    private final DraftFile out;
    private final long filterBytes;
    private final PageWriter page = new PageWriter();
    private final ByteString.Output fences = ByteString.newOutput();
    private final DataOutputStream fence = new DataOutputStream(fences);
    private int pages;
    private long keys;
    private boolean inKeys;
    private @Nullable RunFilter filter;

    /** The keys that the filter lacks: all, for as long as its size is not known. */
    private long[] hashes = new long[128];

    private int hashCount;

    /** The filter gets about so many bytes at most. */
    RunOutput(Path folder, long filterBytes) throws IOException {
        out = new DraftFile(folder);
        this.filterBytes = filterBytes;
    }

    /** Told before the first item, this spares it the memory for all keys. */
    RunFilter expectKeys(long most) {
        filter = new RunFilter(RunFilter.bytesFor(most, filterBytes));
        return filter;
    }

    void add(int partition, long key, long rank, long value) throws IOException {
        if (!page.continuesWith(partition)) {
            beginGroup(partition, key, rank);
        }
        page.add(key, rank, value);
        if (inKeys) {
            addKey(key);
        }
    }

    long keys() {
        return keys;
    }

    /** Returns its name. */
    String finish() throws IOException {
        if (!page.isEmpty()) {
            out.write(page.finish(pages++));
        }
        RunFilter whole = filter == null ? expectKeys(keys) : filter;
        whole.addAll(hashes, hashCount);
        List<MemorySegment> tail = new ArrayList<>();
        fences.toByteString().asReadOnlyByteBufferList().forEach(part -> tail.add(MemorySegment.ofBuffer(part)));
        tail.add(whole.memory());
        out.write(new RunFooter(pages, keys, whole.memory().byteSize(), write(tail)).toBytes());
        return DraftFile.nameOf(out.finish(Indexes.SUFFIX), Indexes.SUFFIX);
    }

    @Override
    public void close() throws IOException {
        try (out) {
            if (filter != null) {
                filter.free();
            }
        }
    }

    private void beginGroup(int partition, long key, long rank) throws IOException {
        if (page.isFull()) {
            out.write(page.finish(pages++));
            page.clear();
        }
        if (page.isEmpty()) {
            fence.writeShort(partition);
            fence.writeLong(key);
            fence.writeLong(rank);
        }
        page.beginGroup(partition);
        inKeys = IndexKind.of(partition) == IndexKind.KEYS;
    }

    private void addKey(long key) {
        if (hashCount == hashes.length) {
            makeRoomForKeys();
        }
        hashes[hashCount++] = key;
        keys++;
    }

    private void makeRoomForKeys() {
        if (filter == null) {
            hashes = Arrays.copyOf(hashes, 4 * hashCount);
        } else {
            filter.addAll(hashes, hashCount);
            hashCount = 0;
        }
    }

    private int write(List<MemorySegment> parts) throws IOException {
        CRC32C checksum = new CRC32C();
        byte[] step = new byte[STEP_BYTES];
        for (MemorySegment part : parts) {
            for (long at = 0; at < part.byteSize(); at += STEP_BYTES) {
                int count = (int) Math.min(STEP_BYTES, part.byteSize() - at);
                MemorySegment.copy(part, ValueLayout.JAVA_BYTE, at, step, 0, count);
                checksum.update(step, 0, count);
                out.write(step, 0, count);
            }
        }
        return (int) checksum.getValue();
    }
}
