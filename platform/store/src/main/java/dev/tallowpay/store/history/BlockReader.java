package dev.tallowpay.store.history;

import dev.tallowpay.store.history.files.BadFileException;
import dev.tallowpay.store.history.files.FinishedFile;
import dev.tallowpay.store.history.index.BlockPlace;
import dev.tallowpay.store.history.records.SegmentCopy;
import dev.tallowpay.store.history.segment.BlockFrame;
import dev.tallowpay.store.history.segment.SegmentFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Reads blocks, and leaves some files open for the next read. Any thread may use it, and has its file to itself meanwhile. */
public final class BlockReader implements AutoCloseable {
    private static final int MOST_FILES = 128;

    private record Open(SegmentCopy copy, FinishedFile file) {}

    private final Path folder;
    private final AtomicReferenceArray<@Nullable Open> idle = new AtomicReferenceArray<>(MOST_FILES);
    private final AtomicLong releases = new AtomicLong();
    private volatile boolean closed;

    public BlockReader(Path folder) {
        this.folder = folder;
    }

    public BlockFrame read(SegmentCopy copy, BlockPlace place) throws IOException {
        long releasesBefore = releases.get();
        int cell = place.segment() % MOST_FILES;
        Open open = idle.getAndSet(cell, null);
        if (open == null || !open.copy().equals(copy)) {
            close(open);
            open = new Open(copy, FinishedFile.open(folder.resolve(SegmentFiles.nameOf(copy))));
        }
        BlockFrame frame = null;
        try {
            frame = place.confirm(open.file().read(SegmentFiles.offsetIn(copy, place.offset()), place.bytes()));
        } finally {
            close(frame == null ? open : idle.getAndSet(cell, open));
        }
        if (frame == null) {
            throw new BadFileException(open.file().path(), "has a bad block of slot " + place.slot());
        }
        if (closed || releases.get() != releasesBefore) {
            close(idle.getAndSet(cell, null));
        }
        return frame;
    }

    /** Call after deleting files, which take up the disk for as long as they are open. */
    public void release() {
        releases.incrementAndGet();
        for (int cell = 0; cell < MOST_FILES; cell++) {
            close(idle.getAndSet(cell, null));
        }
    }

    @Override
    public void close() {
        closed = true;
        release();
    }

    private static void close(@Nullable Open open) {
        if (open != null) {
            open.file().close();
        }
    }
}
