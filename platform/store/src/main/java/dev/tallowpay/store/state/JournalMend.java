package dev.tallowpay.store.state;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the bad frames in a copy of a peer's journal file with this replica's own. Replicas that applied the same
 * entries have the same journal, however its files are cut. Those that left format 1 at different entries have not, so
 * every frame that both have whole must be equal, and there must be such frames.
 */
final class JournalMend implements AutoCloseable {
    private final NavigableMap<Long, StoredFile> own = new TreeMap<>();

    private JournalMend() {}

    static void mend(Path copy, Path ownFolder) throws IOException {
        try (JournalMend mend = new JournalMend();
                DirectoryStream<Path> files = Files.newDirectoryStream(ownFolder, "*" + JournalFiles.SUFFIX);
                StoredFile theirs = StoredFile.open(copy)) {
            for (Path file : files) {
                mend.add(file);
            }
            mend.patch(theirs, JournalFiles.firstPositionOf(copy.toString()));
        }
    }

    /** A flush that never took effect can leave a second file with the same beginning. Both hold the same bytes. */
    private void add(Path file) throws IOException {
        long first = JournalFiles.firstPositionOf(file.toString());
        StoredFile other = own.get(first);
        if (other == null || other.channel().size() < Files.size(file)) {
            own.put(first, StoredFile.open(file));
            if (other != null) {
                other.close();
            }
        }
    }

    private void patch(StoredFile theirs, long first) throws IOException {
        long end = first + theirs.channel().size();
        boolean compared = false;
        try (SyncedOutput out = new SyncedOutput(theirs.path(), 0)) {
            for (long position = first; position < end; ) {
                byte[] their = frameIn(theirs, first, position);
                Map.Entry<Long, StoredFile> file = own.floorEntry(position);
                byte[] ours = file == null ? null : frameIn(file.getValue(), file.getKey(), position);
                byte[] frame = their == null ? ours : their;
                if (frame == null || frame.length > end - position) {
                    throw new DamageException(theirs.path(), "has a bad frame at " + position + ", which is not here");
                }
                if (ours != null && !Arrays.equals(frame, ours)) {
                    throw new DamageException(theirs.path(), "is damaged, and this replica's journal is another");
                }
                if (their == null) {
                    out.writeAt(position - first, ByteBuffer.wrap(frame));
                }
                compared |= their != null && ours != null;
                position += frame.length;
            }
            out.sync();
        }
        if (!compared) {
            throw new DamageException(theirs.path(), "has no whole frame that this replica's journal has too");
        }
    }

    private static byte @Nullable [] frameIn(StoredFile file, long first, long position) throws IOException {
        try {
            byte[] frame = Frames.frameAt(position, (at, count) -> file.bytesAt(at - first, count), _ -> file.path());
            return Arrays.copyOf(frame, Frames.sizeOf(frame));
        } catch (DamageException e) {
            return null;
        }
    }

    @Override
    public void close() {
        own.values().forEach(StoredFile::close);
    }
}
