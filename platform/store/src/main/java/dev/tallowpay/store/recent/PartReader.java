package dev.tallowpay.store.recent;

import dev.tallowpay.store.table.DamageException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Reads one of the {@link PartFiles} a little at a time, since it may be larger than the heap. */
final class PartReader implements AutoCloseable {
    private static final int STEP_BYTES = 64 << 10;

    private final Path file;
    private final FileChannel channel;

    PartReader(Path file) throws IOException {
        this.file = file;
        try {
            channel = FileChannel.open(file);
        } catch (NoSuchFileException e) {
            throw new DamageException(file, e);
        }
    }

    /** Gives the taker all but the checksum, and then throws unless that is right. */
    void check(Consumer<ByteBuffer> taker) throws IOException {
        long end = channel.size() - Integer.BYTES;
        CRC32C checksum = new CRC32C();
        ByteBuffer step = ByteBuffer.allocate(STEP_BYTES);
        for (long at = 0; at < end; at += STEP_BYTES) {
            checksum.update(read(step, at, (int) Math.min(STEP_BYTES, end - at)));
            taker.accept(step.rewind());
        }
        if (end < 0 || read(step, end, Integer.BYTES).getInt() != (int) checksum.getValue()) {
            throw new DamageException(file, "fails its checksum");
        }
    }

    /** Visits nothing of a damaged file. An item is good only during its visit. */
    void visit(Consumer<Item> visitor) throws IOException {
        check(_ -> {});
        long end = channel.size() - Integer.BYTES;
        ByteBuffer step = ByteBuffer.allocate(STEP_BYTES);
        for (long from = 0; from < end; ) {
            read(step, from, (int) Math.min(step.capacity(), end - from));
            int at = 0;
            for (; hasWholeItemAt(step, at); at += Item.sizeAt(step, at)) {
                visitor.accept(new Item(step.array(), at));
            }
            if (at == 0) {
                if (step.limit() == end - from) {
                    throw new DamageException(file, "ends within an item");
                }
                step = ByteBuffer.allocate(2 * step.capacity());
            }
            from += at;
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    /** An item begins with its two lengths. */
    private static boolean hasWholeItemAt(ByteBuffer step, int at) {
        int left = step.limit() - at;
        return left >= 2 * Integer.BYTES && Item.sizeAt(step, at) <= left;
    }

    private ByteBuffer read(ByteBuffer into, long from, int bytes) throws IOException {
        try {
            for (into.clear().limit(bytes); into.hasRemaining(); ) {
                if (channel.read(into, from + into.position()) < 0) {
                    throw new EOFException();
                }
            }
            return into.flip();
        } catch (ClosedByInterruptException e) {
            throw e;
        } catch (IOException e) {
            throw new DamageException(file, e);
        }
    }
}
