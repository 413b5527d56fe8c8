package dev.tallowpay.gateway.admission;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;

/**
 * A {@link ReportStore} in a small file, overwritten in place and off the loop. It holds a checksum, a length, the time and the
 * report. A gateway needs no disk to serve.
 */
public final class ReportFile implements ReportStore {
    private static final System.Logger LOG = System.getLogger(ReportFile.class.getName());

    /** A sync may delay those of a store on the same disk. A report of some seconds ago will do after a power cut. */
    private static final int SAVES_PER_SYNC = 5;

    private static final int HEAD_BYTES = 2 * Integer.BYTES + Long.BYTES;

    private final Path file;

    /** One write at a time; a report that comes while the disk is busy is dropped. */
    private final Executor writer = new ThreadPoolExecutor(
            0,
            1,
            5,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().daemon().name("report-file").factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    private long saves;
    private volatile boolean failing;

    /** Makes the file if there is none, since an idle gateway may not save for long. So do not call it on the loop. */
    public ReportFile(Path file) {
        this.file = file;
        write(ByteBuffer.allocate(0), false);
    }

    @Override
    public void recall(BiConsumer<byte[], Duration> found) {
        ByteBuffer saved;
        try {
            saved = ByteBuffer.wrap(Files.readAllBytes(file));
        } catch (IOException absent) {
            LOG.log(Level.DEBUG, "no earlier report in {0}: {1}", file, absent);
            return;
        }
        if (saved.remaining() >= HEAD_BYTES) {
            int checksum = saved.getInt();
            int end = saved.getInt();
            if (end >= HEAD_BYTES && end <= saved.limit() && checksum == checksum(saved.array(), end)) {
                found.accept(
                        Arrays.copyOfRange(saved.array(), HEAD_BYTES, end),
                        Duration.ofMillis(System.currentTimeMillis() - saved.getLong()));
            }
        }
    }

    @Override
    public void save(byte[] report) {
        ByteBuffer record = ByteBuffer.allocate(HEAD_BYTES + report.length);
        record.putInt(0)
                .putInt(record.capacity())
                .putLong(System.currentTimeMillis())
                .put(report);
        record.putInt(0, checksum(record.array(), record.capacity())).flip();
        boolean sync = ++saves % SAVES_PER_SYNC == 0;
        writer.execute(() -> write(record, sync));
    }

    private void write(ByteBuffer record, boolean sync) {
        try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
            channel.write(record);
            if (sync) {
                channel.force(false);
            }
            failing = false;
        } catch (IOException e) {
            LOG.log(failing ? Level.DEBUG : Level.WARNING, "cannot save the usual rate in {0}: {1}", file, e);
            failing = true;
        }
    }

    private static int checksum(byte[] record, int end) {
        var crc = new CRC32C();
        crc.update(record, Integer.BYTES, end - Integer.BYTES);
        return (int) crc.getValue();
    }
}
