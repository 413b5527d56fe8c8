package dev.tallowpay.store.history.index;

import dev.tallowpay.store.history.files.BadFileException;
import dev.tallowpay.store.history.files.FinishedFile;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file of sorted items, with its filter and the first item of each page in memory. It is open while anybody holds it.
 * Those two may be loaded late. Until then every key passes, and a search loads them or waits for that. */
final class RunFile {
    private static final int STEP_BYTES = 128 << 10;

    private final FinishedFile file;
    private final RunFooter footer;
    private final Arena arena;
    private final ByteBuffer fences;
    private final AtomicInteger holders = new AtomicInteger(1);
    private final LongAdder reads = new LongAdder();
    private volatile @Nullable RunFilter filter;

    /** Of the filter, which is too large to be read again for each search. */
    private @Nullable BadFileException damage;

    /** What the filter takes, or will once it is loaded. */
    private volatile long filterBytes;

    @SuppressWarnings("MustBeClosedChecker") // It is closed with the file.
    private RunFile(FinishedFile file, RunFooter footer) {
        this.file = file;
        this.footer = footer;
        arena = Arena.ofShared();
        fences = arena.allocate((long) footer.pages() * RunFooter.FENCE_BYTES).asByteBuffer();
        filterBytes = footer.filterBytes();
    }

    /** The caller holds it, and it is loaded. */
    static RunFile open(Path path) throws IOException {
        return open(path, Long.MAX_VALUE);
    }

    /** It is loaded only if its filter has at most so many bytes. */
    static RunFile open(Path path, long mostLoadedBytes) throws IOException {
        FinishedFile file = FinishedFile.open(path);
        RunFile run = null;
        try {
            run = new RunFile(file, RunFooter.read(file));
            if (run.filterBytes <= mostLoadedBytes) {
                run.load(() -> false);
            }
            return run;
        } catch (IOException e) {
            file.close();
            if (run != null) {
                run.release();
            }
            throw e;
        }
    }

    /** For any thread that holds it. */
    synchronized void load(BooleanSupplier abandoned) throws IOException {
        if (filter != null) {
            return;
        }
        if (damage != null) {
            throw damage;
        }
        RunFilter loaded = new RunFilter(footer.filterBytes());
        try {
            read(List.of(MemorySegment.ofBuffer(fences), loaded.memory()), abandoned);
        } catch (IOException e) {
            loaded.free();
            damage = e instanceof BadFileException bad ? bad : null;
            throw e;
        }
        while (loaded.memory().byteSize() > filterBytes) {
            RunFilter whole = loaded;
            loaded = whole.halved();
            whole.free();
        }
        filter = loaded;
    }

    private void read(List<MemorySegment> parts, BooleanSupplier abandoned) throws IOException {
        CRC32C checksum = new CRC32C();
        byte[] step = new byte[STEP_BYTES];
        long offset = (long) footer.pages() * IndexPage.BYTES;
        for (MemorySegment part : parts) {
            for (long at = 0; at < part.byteSize(); at += STEP_BYTES) {
                if (abandoned.getAsBoolean()) {
                    throw new InterruptedIOException("the history is closing");
                }
                int count = (int) Math.min(STEP_BYTES, part.byteSize() - at);
                file.read(offset + at, step, 0, count);
                checksum.update(step, 0, count);
                MemorySegment.copy(step, 0, part, ValueLayout.JAVA_BYTE, at, count);
            }
            offset += part.byteSize();
        }
        if ((int) checksum.getValue() != footer.checksum()) {
            throw new BadFileException(file.path(), "has a bad filter or list of pages");
        }
    }

    String name() {
        return file.path().toFile().getName();
    }

    RunFooter footer() {
        return footer;
    }

    /** By searches, since it was opened. */
    long reads() {
        return reads.sum();
    }

    /** Null until it is loaded. */
    @Nullable
    RunFilter filter() {
        return filter;
    }

    long filterBytes() {
        return filterBytes;
    }

    synchronized void halveFilter() {
        filterBytes /= 2;
        RunFilter whole = filter;
        if (whole != null) {
            filter = whole.halved();
            whole.close();
        }
    }

    /** False if it is closed. */
    boolean hold() {
        return holders.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void release() {
        if (holders.decrementAndGet() == 0) {
            RunFilter loaded = filter;
            if (loaded != null) {
                loaded.close();
            }
            arena.close();
            file.close();
        }
    }

    RunScan scan(BooleanSupplier abandoned) throws IOException {
        return new RunScan(file, footer.pages(), abandoned);
    }

    /** The items from one place on, as far as a key of a partition. It reads so many pages at a time. */
    ItemCursor range(int firstPartition, long firstKey, long firstRank, int lastPartition, long lastKey, int step)
            throws IOException {
        if (filter == null) {
            load(() -> false);
        }
        int firstPage = Math.max(0, pagesBefore(firstPartition, firstKey, firstRank) - 1);
        int endPage = pagesBefore(lastPartition, lastKey, Long.MAX_VALUE);
        return new ItemCursor() {
            private byte[] read = {};
            private int readAt;
            private @Nullable IndexPage page;
            private int nextPage = firstPage;
            private boolean begun;

            @Override
            public boolean next() throws IOException {
                while (page != null || nextPage < endPage) {
                    IndexPage at = page == null ? readPage() : page;
                    while (at.next()) {
                        if (begun || at.compareTo(firstPartition, firstKey, firstRank) >= 0) {
                            begun = true;
                            standOn(at.partition, at.key, at.rank, at.value);
                            return compareTo(lastPartition, lastKey, Long.MAX_VALUE) <= 0;
                        }
                    }
                    page = null;
                }
                return false;
            }

            @Override
            RunFile source() {
                return RunFile.this;
            }

            private IndexPage readPage() throws IOException {
                if (readAt == read.length) {
                    int bytes = Math.min(step, endPage - nextPage) * IndexPage.BYTES;
                    read = file.read((long) nextPage * IndexPage.BYTES, bytes);
                    readAt = 0;
                    reads.increment();
                }
                page = new IndexPage().open(read, readAt, nextPage++, file.path());
                readAt += IndexPage.BYTES;
                if (!begun) {
                    page.skipTowards(firstPartition, firstKey, firstRank);
                }
                return page;
            }
        };
    }

    /** How many begin with an item before this one. */
    private int pagesBefore(int partition, long key, long rank) {
        int low = 0;
        for (int high = footer.pages(); low < high; ) {
            int middle = (low + high) >>> 1;
            int at = middle * RunFooter.FENCE_BYTES;
            int order = Integer.compare(fences.getShort(at), partition);
            order = order != 0 ? order : Long.compareUnsigned(fences.getLong(at + Short.BYTES), key);
            order = order != 0 ? order : Long.compare(fences.getLong(at + Short.BYTES + Long.BYTES), rank);
            if (order < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
