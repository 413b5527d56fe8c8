package dev.tallowpay.store.history.segment;

import dev.tallowpay.store.history.files.BadFileException;
import dev.tallowpay.store.history.files.DraftFile;
import dev.tallowpay.store.history.files.FinishedFile;
import dev.tallowpay.store.history.records.SegmentCopy;
import dev.tallowpay.store.history.segment.SegmentReader.Placed;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A segment's file is its blocks' frames, one after the other, and is named by its SHA-256. */
public final class SegmentFiles {
    public static final String SUFFIX = ".segment";

    private SegmentFiles() {}

    public static String nameOf(SegmentCopy copy) {
        return DraftFile.nameOf(copy.getSha256(), SUFFIX);
    }

    public static SegmentCopy finish(DraftFile file) throws IOException {
        return SegmentCopy.newBuilder()
                .setBytes(Math.toIntExact(file.size()))
                .setSha256(file.finish(SUFFIX))
                .build();
    }

    /** Where a copy has what the segment had at this offset when it was sealed. */
    public static int offsetIn(SegmentCopy copy, int sealedOffset) {
        int offset = sealedOffset;
        for (int i = 0; i < copy.getGapsCount() && copy.getGaps(i) < sealedOffset; i += 2) {
            offset -= copy.getGaps(i + 1);
        }
        return offset;
    }

    /** Writes a copy with only these slots. Returns the same copy if it has no others, and null if it has none of them. */
    public static @Nullable SegmentCopy keepOnly(Path folder, SegmentCopy copy, IntPredicate slots) throws IOException {
        if (!hasOtherSlots(folder, copy, slots)) {
            return copy;
        }
        try (SegmentReader reader = new SegmentReader(folder, copy);
                DraftFile file = new DraftFile(folder)) {
            List<Integer> gaps = new ArrayList<>();
            int keptUntil = 0;
            for (Placed block = reader.next(); block != null; block = reader.next()) {
                if (slots.test(block.frame().slot())) {
                    if (keptUntil < block.sealedOffset()) {
                        gaps.addAll(List.of(keptUntil, block.sealedOffset() - keptUntil));
                    }
                    file.write(block.frame().bytes());
                    keptUntil = block.sealedOffset() + block.frame().bytes().length;
                }
            }
            return file.size() == 0
                    ? null
                    : finish(file).toBuilder().addAllGaps(gaps).build();
        }
    }

    public static List<BlockFrame> read(Path folder, SegmentCopy copy) throws IOException {
        List<BlockFrame> frames = new ArrayList<>();
        try (SegmentReader reader = new SegmentReader(folder, copy)) {
            for (Placed block = reader.next(); block != null; block = reader.next()) {
                frames.add(block.frame());
            }
        }
        return frames;
    }

    /** Makes a bad file whole from another of its name. Both may be damaged, if not in the same block. */
    public static void mend(Path bad, Path other) throws IOException {
        try (FinishedFile first = FinishedFile.open(bad);
                FinishedFile second = FinishedFile.open(other);
                DraftFile file = new DraftFile(bad.resolveSibling("."))) {
            long end = Math.max(first.channel().size(), second.channel().size());
            while (file.size() < end) {
                int at = Math.toIntExact(file.size());
                BlockFrame frame = BlockFrame.at(first, at);
                frame = frame != null ? frame : BlockFrame.at(second, at);
                if (frame == null) {
                    throw new BadFileException(bad, "has a bad block at " + at);
                }
                file.write(frame.bytes());
            }
            finish(file);
        }
        FinishedFile.check(bad);
    }

    private static boolean hasOtherSlots(Path folder, SegmentCopy copy, IntPredicate slots) throws IOException {
        try (SegmentReader reader = new SegmentReader(folder, copy)) {
            Placed block = reader.next();
            while (block != null && slots.test(block.frame().slot())) {
                block = reader.next();
            }
            return block != null;
        }
    }
}
