package dev.tallowpay.store.history;

import dev.tallowpay.store.history.records.SegmentCopy;
import dev.tallowpay.store.history.records.SegmentRecord;
import dev.tallowpay.store.history.segment.SegmentFiles;
import dev.tallowpay.store.history.segment.SegmentReader;
import dev.tallowpay.store.history.segment.SegmentReader.Placed;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * A finished segment on the local disk.
 *
 * @param id the same on every replica of the group
 * @param needed the slots whose blocks in it still count
 */
public record LocalSegment(int id, Path folder, SegmentRecord record, IntPredicate needed) {
    public SegmentCopy copy() {
        return record.getLocal();
    }

    public Path file() {
        return folder.resolve(SegmentFiles.nameOf(copy()));
    }

    /** Whether its object has every block that is needed. The replica that wrote it may have been wrong. */
    public boolean isIn(InputStream object) throws IOException {
        try (SegmentReader reader = new SegmentReader(folder, copy())) {
            int readUntil = 0;
            for (Placed own = reader.next(); own != null; own = reader.next()) {
                if (needed.test(own.frame().slot())) {
                    byte[] bytes = own.frame().bytes();
                    int offset = SegmentFiles.offsetIn(record.getArchived(), own.sealedOffset());
                    object.skipNBytes(offset - readUntil);
                    if (offset < readUntil || !Arrays.equals(object.readNBytes(bytes.length), bytes)) {
                        return false;
                    }
                    readUntil = offset + bytes.length;
                }
            }
            return true;
        }
    }
}
