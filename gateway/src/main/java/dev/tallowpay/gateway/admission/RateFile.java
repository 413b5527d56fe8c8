package dev.tallowpay.gateway.admission;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** A {@link RateMemory} in a small file, never synced, and written off the loop. A gateway needs no disk to serve. */
public final class RateFile implements RateMemory {
    private static final System.Logger LOG = System.getLogger(RateFile.class.getName());

    private final Path file;

    /** One write at a time; a figure that comes while the disk is busy is dropped. */
    private final Executor writer = new ThreadPoolExecutor(
            0,
            1,
            5,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().daemon().name("rate-file").factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    public RateFile(Path file) {
        this.file = file;
    }

    @Override
    public void recall(BiConsumer<Double, Duration> found) {
        try {
            found.accept(
                    (double) Integer.parseUnsignedInt(Files.readString(file)),
                    Duration.between(Files.getLastModifiedTime(file).toInstant(), Instant.now()));
        } catch (IOException | NumberFormatException absentOrTorn) {
            LOG.log(Level.DEBUG, "no earlier rate in {0}: {1}", file, absentOrTorn);
        }
    }

    @Override
    public void save(double perSecond) {
        writer.execute(() -> {
            try {
                Path draft = Files.writeString(
                        file.resolveSibling(file.getFileName() + ".new"), Integer.toString((int) perSecond));
                Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            } catch (IOException e) {
                LOG.log(Level.WARNING, "cannot save the usual rate in {0}: {1}", file, e);
            }
        });
    }
}
