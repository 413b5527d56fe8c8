package dev.tallowpay.raft.snapshot;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import dev.tallowpay.raft.log.Disk;
import dev.tallowpay.raft.wire.Chunk;
import dev.tallowpay.raft.wire.ChunkRequest;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Makes one file equal to the source's, from front to back, whatever it held before. */
final class IncomingFile implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(IncomingFile.class.getName());

    private final Path path;
    private final Disk disk;
    private final BlockDigests digests;
    private final TransferSizes sizes;

    private FileChannel channel;
    /** It is also a file of the replica's own state, and so must never be written. */
    private boolean shared;

    private boolean differs;
    private int offeredBytes;
    private long heldBytes;
    private long equalBytes;
    private long unsyncedBytes;

    IncomingFile(Path path, Disk disk, BlockDigests digests, TransferSizes sizes) throws IOException {
        this.path = path;
        this.disk = disk;
        this.digests = digests;
        this.sizes = sizes;
        shared = isShared(path);
        heldBytes = path.toFile().length();
        channel = FileChannel.open(path, CREATE, WRITE);
    }

    static boolean isShared(Path file) throws IOException {
        return Files.exists(file) && (int) Files.getAttribute(file, "unix:nlink") > 1;
    }

    /** Adds where the file goes on, and the digest of what it holds there. */
    ChunkRequest.Builder next(ChunkRequest.Builder request) {
        if (equalBytes < heldBytes && equalBytes % sizes.blockBytes() == 0) {
            int bytes = (int) Math.min(differs ? sizes.blockBytes() : sizes.spanBytes(), heldBytes - equalBytes);
            try {
                request.setHeldSha256(digests.of(path, equalBytes, bytes)).setHeldBytes(bytes);
            } catch (IOException e) {
                LOG.log(Level.DEBUG, "Cannot read a block of {0}, which will be fetched: {1}", path, e);
            }
        }
        offeredBytes = request.getHeldBytes();
        return request.setOffset(equalBytes);
    }

    /** Takes the answer to that request, and returns whether the file is now whole and synced. */
    boolean take(Chunk chunk) throws IOException {
        long end = equalBytes + chunk.getSameBytes() + chunk.getData().size();
        if (shared && (!chunk.getData().isEmpty() || (chunk.getEndsFile() && end < heldBytes))) {
            beginAgain();
            return false;
        }
        if (chunk.getSameBytes() == 0 && offeredBytes > sizes.blockBytes()) {
            differs = true;
            return false;
        }
        write(chunk.getData(), end, chunk.getEndsFile());
        equalBytes = end;
        return chunk.getEndsFile();
    }

    private void write(ByteString data, long end, boolean endsFile) throws IOException {
        disk.write(path, channel, data.asReadOnlyByteBuffer(), equalBytes);
        unsyncedBytes += data.size();
        if (endsFile && end < heldBytes) {
            channel.truncate(end);
        }
        // Even if nothing was written now: a process that was killed may have left it unsynced.
        if (endsFile || unsyncedBytes >= sizes.blockBytes()) {
            disk.sync(path, channel, end);
            unsyncedBytes = 0;
        }
    }

    private void beginAgain() throws IOException {
        channel.close();
        Files.delete(path);
        channel = FileChannel.open(path, CREATE, WRITE);
        shared = false;
        heldBytes = 0;
        equalBytes = 0;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
