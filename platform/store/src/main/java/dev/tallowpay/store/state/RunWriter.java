package dev.tallowpay.store.state;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes a {@link Run}. */
final class RunWriter implements EntrySink {
    private static final int BLOCKS_AT_ONCE = 64;

    private final SyncedOutput out;
    private final ByteBuffer blocks = ByteBuffer.allocate(BLOCKS_AT_ONCE * IndexBlock.BYTES);
    private int sealedBlocks;
    private int blockAt;
    private int count;

    private RunWriter(SyncedOutput out) {
        this.out = out;
    }

    /** Returns the run, synced and open, or else leaves no file. */
    static Run write(Path file, EntrySink.Source entries) throws IOException {
        try (SyncedOutput out = new SyncedOutput(file, 0)) {
            RunWriter writer = new RunWriter(out);
            entries.giveTo(writer);
            writer.finish(file);
            return Run.open(file);
        } catch (IOException e) {
            Files.deleteIfExists(file);
            throw e;
        }
    }

    @Override
    public void add(long hash, long position) throws IOException {
        IndexBlock.put(blocks, blockAt + count * IndexBlock.ENTRY_BYTES, hash, position);
        if (++count == IndexBlock.ENTRIES) {
            seal();
        }
    }

    private void seal() throws IOException {
        IndexBlock.seal(blocks, blockAt, count, sealedBlocks++);
        count = 0;
        blockAt += IndexBlock.BYTES;
        if (blockAt == blocks.capacity()) {
            out.write(blocks.slice());
            blockAt = 0;
        }
    }

    private void finish(Path file) throws IOException {
        if (count > 0) {
            seal();
        }
        out.write(blocks.slice(0, blockAt));
        try (StoredFile written = StoredFile.open(file)) {
            RunContents.write(written, sealedBlocks, out);
        }
        out.sync();
    }
}
