package dev.tallowpay.store.history.segment;

import dev.tallowpay.store.history.files.BadFileException;
import dev.tallowpay.store.history.files.FinishedFile;
import dev.tallowpay.store.history.records.SegmentCopy;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Goes through a copy of a segment, with one block in memory at a time. */
public final class SegmentReader implements AutoCloseable {
    /** A frame, and where the segment had it when it was sealed. */
    public record Placed(int sealedOffset, BlockFrame frame) {}

    private final SegmentCopy copy;
    private final FinishedFile file;
    private int offset;
    private int gap;
    private int gapBytes;

    /** Checks the whole file first. */
    public SegmentReader(Path folder, SegmentCopy copy) throws IOException {
        Path path = folder.resolve(SegmentFiles.nameOf(copy));
        FinishedFile.check(path);
        this.copy = copy;
        file = FinishedFile.open(path);
    }

    /** Null after the last. */
    public @Nullable Placed next() throws IOException {
        if (offset == copy.getBytes()) {
            return null;
        }
        if (gap < copy.getGapsCount() && copy.getGaps(gap) == offset + gapBytes) {
            gapBytes += copy.getGaps(gap + 1);
            gap += 2;
        }
        BlockFrame frame = BlockFrame.at(file, offset);
        if (frame == null) {
            throw new BadFileException(file.path(), "has a bad block at " + offset);
        }
        Placed placed = new Placed(offset + gapBytes, frame);
        offset += frame.bytes().length;
        return placed;
    }

    @Override
    public void close() {
        file.close();
    }
}
