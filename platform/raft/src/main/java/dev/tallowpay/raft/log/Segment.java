package dev.tallowpay.raft.log;

import static java.nio.file.StandardOpenOption.READ;

import com.google.protobuf.UnsafeByteOperations;
import dev.tallowpay.raft.wire.Entry;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** One file of the log, and where in it are the entries that still count. Four bytes of memory an entry. */
final class Segment {
    private static final System.Logger LOG = System.getLogger(Segment.class.getName());

    private final Path file;
    private final long number;
    /** Includes the frame that is being written. */
    private int bytes;

    private long firstIndex;
    private int[] offsets = new int[256];
    private int count;

    Segment(Path folder, long number) {
        this.number = number;
        file = folder.resolve(String.format(Locale.ROOT, "%016d.log", number));
    }

    Path file() {
        return file;
    }

    long number() {
        return number;
    }

    int bytes() {
        return bytes;
    }

    void grewBy(int frameBytes) {
        bytes += frameBytes;
    }

    int count() {
        return count;
    }

    long lastIndex() {
        return firstIndex + count - 1;
    }

    boolean holds(long index) {
        return index >= firstIndex && index <= lastIndex();
    }

    void add(long index, int offset) {
        if (count == 0) {
            firstIndex = index;
        } else if (count == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * count);
        }
        offsets[count++] = offset;
    }

    void forgetAfter(long index) {
        count = Math.clamp(index - firstIndex + 1, 0, count);
    }

    /** Reads a run of written entries with one call to the disk; about {@code maxBytes}. It ends before a damaged one, and is empty if the disk fails. */
    List<Entry> read(long from, long to, int maxBytes) {
        int first = (int) (from - firstIndex);
        int limit = (int) (Math.min(to, lastIndex()) - firstIndex) + 1;
        int end = first + 1;
        while (end < limit && offsets[end] - offsets[first] < maxBytes) {
            end++;
        }
        try (FileChannel channel = FileChannel.open(file, READ)) {
            ByteBuffer length = read(channel, offsets[end - 1], Integer.BYTES);
            int lastLength = length.limit() < Integer.BYTES ? 0 : length.getInt(0);
            int spanEnd = Math.clamp(
                    (long) offsets[end - 1] + LogFormat.RECORD_HEADER_BYTES + lastLength, offsets[end - 1], bytes);
            ByteBuffer span = read(channel, offsets[first], spanEnd - offsets[first]);
            List<Entry> entries = new ArrayList<>(end - first);
            for (int i = first; i < end && LogFormat.recordIntact(span, offsets[i] - offsets[first]); i++) {
                entries.add(entry(span, offsets[i] - offsets[first]));
            }
            return entries;
        } catch (IOException e) {
            LOG.log(Level.WARNING, "Cannot read {0}: {1}", file, e);
            return List.of();
        }
    }

    private static Entry entry(ByteBuffer span, int offset) {
        LogFormat.Stored stored = LogFormat.record(span, offset);
        return Entry.newBuilder()
                .setTerm(stored.position().term())
                .setPayload(UnsafeByteOperations.unsafeWrap(stored.payload()))
                .build();
    }

    /** The bytes from the offset, fewer if the file ends first. */
    private static ByteBuffer read(FileChannel channel, int offset, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        Blocks.fill(channel::read, offset, buffer);
        return buffer.flip();
    }
}
