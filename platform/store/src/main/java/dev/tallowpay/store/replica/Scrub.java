package dev.tallowpay.store.replica;

import dev.tallowpay.raft.log.FileLog;
import dev.tallowpay.raft.snapshot.FileCheck;
import dev.tallowpay.store.history.files.FinishedFile;
import dev.tallowpay.store.parity.ParityFiles;
import dev.tallowpay.store.state.StateFiles;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;

/**
 * Reads stored files back, again and again, on a thread of its own. Most data is never read otherwise, so damage would
 * stay unseen until the copies that could repair it were gone too.
 */
final class Scrub implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(Scrub.class.getName());

    private static final long BYTES_PER_SECOND = 16 << 20;
    private static final Duration LEAST_REST = Duration.ofSeconds(10);

    /** So a pass over 30 GB takes half an hour, and comes round every six hours. */
    private static final int REST_PER_PASS = 10;

    /** One kind of file. */
    record Shelf(Listing listing, FileCheck check, BiConsumer<Path, IOException> damaged) {}

    /** The files that are in use now. */
    interface Listing {
        List<Path> files() throws IOException;
    }

    private final Thread thread;

    Scrub(List<Shelf> shelves, LongConsumer checked) {
        thread = Thread.ofPlatform().name("scrub").daemon().start(() -> run(shelves, checked));
    }

    /** Of all that a replica stores. */
    static Scrub of(Applier applier, ParityFiles parityFiles, FileLog log, Executor loop, LongConsumer checked) {
        return new Scrub(
                List.of(
                        new Scrub.Shelf(
                                applier::files, StateFiles::verify, (_, finding) -> applier.reportDamage(finding)),
                        new Scrub.Shelf(
                                parityFiles::files,
                                FinishedFile::check,
                                (file, _) -> file.toFile().delete()),
                        new Scrub.Shelf(log::files, log::verify, (file, _) -> loop.execute(() -> log.condemn(file)))),
                checked);
    }

    private static void run(List<Shelf> shelves, LongConsumer checked) {
        try {
            Duration pass = Duration.ZERO;
            while (true) {
                Thread.sleep(LEAST_REST.plus(pass.multipliedBy(REST_PER_PASS)));
                long began = System.nanoTime();
                for (Shelf shelf : shelves) {
                    scrub(shelf, checked);
                }
                pass = Duration.ofNanos(System.nanoTime() - began);
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    private static void scrub(Shelf shelf, LongConsumer checked) throws InterruptedException {
        try {
            List<Path> files = new ArrayList<>(shelf.listing().files());
            // Or a replica that is restarted often would never reach the last.
            Collections.shuffle(files);
            for (Path file : files) {
                long bytes = file.toFile().length();
                verify(shelf, file);
                checked.accept(bytes);
                Thread.sleep(Duration.ofSeconds(bytes).dividedBy(BYTES_PER_SECOND));
            }
        } catch (IOException e) {
            LOG.log(Level.DEBUG, "Left a pass of the scrub unfinished: {0}", e);
        }
    }

    /** A file may be deleted while it is read, or replaced by a snapshot's, so it must fail twice while in use. */
    private static void verify(Shelf shelf, Path file) throws IOException {
        for (int failures = 1; ; failures++) {
            try {
                shelf.check().verify(file);
                return;
            } catch (IOException e) {
                if (!shelf.listing().files().contains(file)) {
                    return;
                }
                if (failures == 2) {
                    shelf.damaged().accept(file, e);
                    return;
                }
            }
        }
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
