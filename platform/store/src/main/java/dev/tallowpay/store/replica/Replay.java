package dev.tallowpay.store.replica;

import dev.tallowpay.files.Folders;
import dev.tallowpay.raft.snapshot.SnapshotFetcher.Installer;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.store.state.Entries;
import dev.tallowpay.store.state.StateMachine;
import dev.tallowpay.store.table.StorageException;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a snapshot from the log, on a thread of its own. It is built beside the damaged or disputed
 * state, which stays in use until the snapshot is whole. Call it from one thread.
 */
final class Replay implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(Replay.class.getName());

    private static final Duration END_TIMEOUT = Duration.ofSeconds(1);

    /** Committed entries, for the replay's thread. */
    interface Source {
        /** Some of them; none if the first cannot be read. */
        List<Entry> read(long from, long to) throws InterruptedException;
    }

    /** What stands for the entries that the log no longer has. */
    interface Beginning {
        Beginning EMPTY = (_, _) -> {};

        /** Leaves a state in the folder, which is no later than that entry. */
        void make(Path root, long through) throws IOException;
    }

    private final Path folder;
    private final Applier applier;
    private final Installer installer;
    private @Nullable Thread thread;

    Replay(Path folder, Applier applier, Installer installer) {
        this.folder = folder;
        this.applier = applier;
        this.installer = installer;
    }

    boolean active() {
        return thread != null && thread.isAlive();
    }

    void start(Beginning beginning, Source log, long through) {
        thread = Thread.ofPlatform().name("replay").daemon().start(() -> run(beginning, log, through));
    }

    private void run(Beginning beginning, Source log, long through) {
        LOG.log(
                Level.INFO,
                "No peer has a state that is known to be sound. Building one from the log, through entry {0}",
                through);
        try {
            try {
                Path snapshot = folder.resolve("snapshot");
                Folders.delete(folder);
                beginning.make(folder.resolve("state"), through);
                build(log, through, snapshot);
                installer.install(snapshot, through);
            } finally {
                Folders.delete(folder);
            }
        } catch (IOException | StorageException e) {
            LOG.log(Level.WARNING, "Gave up building a state from the log: {0}", e.toString());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void build(Source log, long through, Path snapshot) throws IOException, InterruptedException {
        StateMachine state = applier.anotherIn(folder.resolve("state"));
        try {
            while (state.appliedIndex() < through) {
                List<Entry> entries = log.read(state.appliedIndex() + 1, through);
                if (entries.isEmpty()) {
                    throw new IOException("entry " + (state.appliedIndex() + 1) + " cannot be read");
                }
                for (Entry entry : entries) {
                    Entries.replay(state, entry);
                }
            }
            state.checkpoint(snapshot);
        } finally {
            state.abandon();
        }
        applier.labels().stamp(snapshot);
        Folders.sync(snapshot);
    }

    @Override
    public void close() {
        if (thread != null) {
            thread.interrupt();
            try {
                thread.join(END_TIMEOUT);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
