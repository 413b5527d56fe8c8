package dev.tallowpay.store.history.index;

import dev.tallowpay.store.history.files.BadFileException;
import dev.tallowpay.store.history.files.FinishedFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.zip.CRC32C;

/** A file of sorted items, with the first item of each page in memory. It is open while anybody holds it. */
final class RunFile {
    private static final int STEP_BYTES = 128 << 10;

    private final FinishedFile file;
    private final RunFooter footer;
    private final Arena arena;
    private final ByteBuffer fences;
    private final AtomicInteger holders = new AtomicInteger(1);
    private final LongAdder reads = new LongAdder();

    @SuppressWarnings("MustBeClosedChecker") // It is closed with the file.
    private RunFile(FinishedFile file, RunFooter footer) {
        this.file = file;
        this.footer = footer;
        arena = Arena.ofShared();
        fences = arena.allocate((long) footer.pages() * RunFooter.FENCE_BYTES).asByteBuffer();
    }

    /** The caller holds it. */
    static RunFile open(Path path) throws IOException {
        FinishedFile file = FinishedFile.open(path);
        RunFile run = null;
        try {
            run = new RunFile(file, RunFooter.read(file));
            run.readFences();
            return run;
        } catch (IOException e) {
            file.close();
            if (run != null) {
                run.release();
            }
            throw e;
        }
    }

    private void readFences() throws IOException {
        CRC32C checksum = new CRC32C();
        long bytes = fences.capacity() + footer.filterBytes();
        byte[] step = new byte[(int) Math.min(STEP_BYTES, bytes)];
        for (long at = 0; at < bytes; at += step.length) {
            int count = (int) Math.min(step.length, bytes - at);
            file.read((long) footer.pages() * IndexPage.BYTES + at, step, 0, count);
            checksum.update(step, 0, count);
            fences.put(step, 0, Math.min(count, fences.remaining()));
        }
        if ((int) checksum.getValue() != footer.checksum()) {
            throw new BadFileException(file.path(), "has a bad list of pages");
        }
    }

    String name() {
        return file.path().toFile().getName();
    }

    RunFooter footer() {
        return footer;
    }

    /** Searches count theirs here. */
    LongAdder reads() {
        return reads;
    }

    /** False if it is closed. */
    boolean hold() {
        return holders.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void release() {
        if (holders.decrementAndGet() == 0) {
            arena.close();
            file.close();
        }
    }

    FinishedFile file() {
        return file;
    }

    /** Of its first item. It must have one. */
    int firstSlot() {
        return IndexKind.slotOf(fences.getShort(0));
    }

    /** That may have an item from this one on. */
    int firstPage(int partition, long key, long rank) {
        return Math.max(0, pagesBefore(partition, key, rank) - 1);
    }

    /** The one after the last that may have an item up to this key. */
    int endPage(int partition, long key) {
        return pagesBefore(partition, key, Long.MAX_VALUE);
    }

    /** Whether there is such a page, and it or a later one may have an item up to this key. */
    boolean reaches(int page, int partition, long key) {
        return page < footer.pages() && beginsBefore(page, partition, key, Long.MAX_VALUE);
    }

    /** That begin in the slots from one until another. */
    int pagesOf(int firstSlot, int endSlot) {
        return endPage(IndexKind.PLACES.partition(endSlot) - 1, -1)
                - endPage(IndexKind.PLACES.partition(firstSlot) - 1, -1);
    }

    /** How many begin with an item before this one. */
    private int pagesBefore(int partition, long key, long rank) {
        int low = 0;
        for (int high = footer.pages(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (beginsBefore(middle, partition, key, rank)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private boolean beginsBefore(int page, int partition, long key, long rank) {
        int at = page * RunFooter.FENCE_BYTES;
        int order = Integer.compare(fences.getShort(at), partition);
        order = order != 0 ? order : Long.compareUnsigned(fences.getLong(at + Short.BYTES), key);
        return order == 0 ? fences.getLong(at + Short.BYTES + Long.BYTES) < rank : order < 0;
    }
}
