package dev.tallowpay.store.replica;

import dev.tallowpay.raft.snapshot.FileCheck;
import dev.tallowpay.store.backup.BackupSource;
import dev.tallowpay.store.cut.CheckpointSource;
import dev.tallowpay.store.cut.TimedCheckpoint;
import dev.tallowpay.store.state.StateFiles;
import dev.tallowpay.store.table.Failures;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Checkpoints for backups and for peers, checked and labelled on the caller's thread. Damage in one is the state's own. */
record Checkpoints(Applier applier) implements CheckpointSource {
    private static final System.Logger LOG = System.getLogger(Checkpoints.class.getName());
    private static final Duration FLUSH_POLL = Duration.ofMillis(50);

    @Override
    public void schedule(TimedCheckpoint checkpoint) {
        applier.schedule(checkpoint);
    }

    @Override
    public void complete(Path folder, long index) throws IOException {
        if (applier.damaged()) {
            throw new IOException("the state is damaged");
        }
        verifyAndLabel(folder, index);
    }

    /** The applying thread only begins a flush for it, at a moment when none is under way. */
    BackupSource.Point inBackground(Path folder) throws IOException, InterruptedException {
        while (true) {
            Optional<CompletableFuture<BackupSource.Point>> begun = applier.ask(state -> {
                var point = new BackupSource.Point(state.appliedIndex(), state.timeMs());
                return state.beginCheckpoint(folder).map(written -> written.thenApply(_ -> point));
            });
            if (begun.isPresent()) {
                try {
                    BackupSource.Point point = begun.get().get();
                    complete(folder, point.index());
                    return point;
                } catch (ExecutionException e) {
                    throw new IOException(e.getMessage(), e);
                }
            }
            Thread.sleep(FLUSH_POLL);
        }
    }

    /** A checkpoint for a peer, which checks every file and may be able to mend it. */
    long snapshot(Path folder) throws IOException {
        long index = applier.checkpoint(folder);
        verifyAndLabel(folder, index);
        return index;
    }

    private void verifyAndLabel(Path folder, long index) throws IOException {
        verifyOwn(checkpoint -> StateFiles.verifyPosition(checkpoint, index), folder);
        applier.labels().stamp(folder);
    }

    /** In a file of such a checkpoint, on the caller's thread. Damage is no reason to stop sending it. */
    void lookForDamage(Path file) {
        try {
            verifyOwn(StateFiles::verify, file);
        } catch (IOException e) {
            LOG.log(Level.DEBUG, "A file of a snapshot fails its check: {0}", e.getMessage());
        }
    }

    private void verifyOwn(FileCheck check, Path path) throws IOException {
        try {
            check.verify(path);
        } catch (IOException e) {
            // RocksDB calls a missing file damage, but a checkpoint is deleted when its transfer ends.
            if (Failures.isDamage(e) && Files.exists(path)) {
                applier.reportDamage(e);
            }
            throw e;
        }
    }
}
