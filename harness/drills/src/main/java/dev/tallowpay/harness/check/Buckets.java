package dev.tallowpay.harness.check;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import dev.tallowpay.harness.history.Catalog;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Brings each shopper's facts together by way of the disk. Every movement of money has exactly one
 * shopper in it, so a bucket of shoppers can be judged by itself, and memory holds a few buckets at a time.
 */
final class Buckets implements Closeable {
    private static final long HISTORY_BYTES_PER_BUCKET = 4 << 20;
    private static final int MAX_BUCKETS = 4_096;
    private static final int BLOCK_BYTES = 8 << 10;

    private record Block(long position, int length) {}

    private final FileChannel file;
    private final AtomicLong end = new AtomicLong();
    private final List<List<Block>> blocks = new ArrayList<>();

    /** The scratch file is unlinked as soon as it is open, so nothing is left however the checker ends. */
    Buckets(Path scratchFolder, long historyBytes) throws IOException {
        file = FileChannel.open(
                Files.createTempFile(scratchFolder, "facts", ".tmp"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        for (int i = Math.clamp(historyBytes / HISTORY_BYTES_PER_BUCKET, 1, MAX_BUCKETS); i > 0; i--) {
            blocks.add(new ArrayList<>());
        }
    }

    int count() {
        return blocks.size();
    }

    /** One list for each shopper in the bucket. */
    Collection<List<Fact>> read(int bucket) throws IOException {
        Map<Integer, List<Fact>> byShopper = new HashMap<>();
        for (Block block : blocks.get(bucket)) {
            ByteBuffer bytes = ByteBuffer.allocate(block.length());
            while (bytes.hasRemaining()) {
                if (file.read(bytes, block.position() + bytes.position()) < 0) {
                    throw new IOException("the checker's scratch file was cut short");
                }
            }
            CodedInputStream facts = CodedInputStream.newInstance(bytes.array());
            while (!facts.isAtEnd()) {
                Fact fact = facts.readMessage(Fact.parser(), ExtensionRegistryLite.getEmptyRegistry());
                byShopper
                        .computeIfAbsent(fact.getShopper(), _ -> new ArrayList<>())
                        .add(fact);
            }
        }
        return byShopper.values();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    /** One thread's way in. */
    final class Writer implements Closeable {
        private final byte[][] buffers = new byte[count()][BLOCK_BYTES];
        private final int[] filled = new int[count()];

        void add(Fact.Builder builder) {
            Fact fact = builder.build();
            int bucket = Math.floorMod(Catalog.scramble(fact.getShopper()), count());
            int size = CodedOutputStream.computeMessageSizeNoTag(fact);
            try {
                if (filled[bucket] + size > BLOCK_BYTES) {
                    flush(bucket);
                }
                CodedOutputStream.newInstance(buffers[bucket], filled[bucket], size)
                        .writeMessageNoTag(fact);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            filled[bucket] += size;
        }

        private void flush(int bucket) throws IOException {
            ByteBuffer bytes = ByteBuffer.wrap(buffers[bucket], 0, filled[bucket]);
            Block block = new Block(end.getAndAdd(filled[bucket]), filled[bucket]);
            while (bytes.hasRemaining()) {
                file.write(bytes, block.position() + bytes.position());
            }
            filled[bucket] = 0;
            synchronized (blocks) {
                blocks.get(bucket).add(block);
            }
        }

        @Override
        public void close() throws IOException {
            for (int bucket = 0; bucket < count(); bucket++) {
                flush(bucket);
            }
        }
    }
}
