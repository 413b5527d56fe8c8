package dev.tallowpay.gateway.admission;

import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** A {@link RateMemory} in a small file that outlasts a power cut, written off the loop. A gateway needs no disk to serve. */
public final class RateFile implements RateMemory {
    private static final System.Logger LOG = System.getLogger(RateFile.class.getName());

    /** A smaller change only renews the file's time, since a sync may delay those of a store on the same disk. */
    private static final double NOTABLE_CHANGE = 0.01;

    private final Path file;
    private volatile double synced;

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
                if (Math.abs(perSecond - synced) > NOTABLE_CHANGE * perSecond) {
                    replace(perSecond);
                } else {
                    Files.setLastModifiedTime(file, FileTime.from(Instant.now()));
                }
            } catch (IOException e) {
                synced = 0;
                LOG.log(Level.WARNING, "cannot save the usual rate in {0}: {1}", file, e);
            }
        });
    }

    private void replace(double perSecond) throws IOException {
        Path draft =
                Files.writeString(file.resolveSibling(file.getFileName() + ".new"), Integer.toString((int) perSecond));
        Folders.sync(draft);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        Folders.sync(file.resolveSibling("."));
        synced = perSecond;
    }
}
