package dev.tallowpay.store.cut;

import dev.tallowpay.files.Folders;
import dev.tallowpay.store.state.StateMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A checkpoint that is to be written just before the first entry whose time is later than its own. */
public final class TimedCheckpoint {
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(15);

    private final long timeMs;
    private final Path folder;
    private final CompletableFuture<Long> index = new CompletableFuture<>();

    public TimedCheckpoint(long timeMs, Path folder) {
        this.timeMs = timeMs;
        this.folder = folder;
    }

    long timeMs() {
        return timeMs;
    }

    Path folder() {
        return folder;
    }

    /** On the applying thread, before an entry of this time. Returns whether it is done with. */
    public boolean writeIfDue(long entryTimeMs, StateMachine state) {
        if (entryTimeMs <= timeMs || index.isDone()) {
            return index.isDone();
        }
        var _ = state.checkpointSoon(folder).whenComplete((written, failure) -> {
            if (failure == null) {
                index.complete(written);
            } else {
                index.completeExceptionally(failure);
            }
            if (index.isCancelled()) {
                discard();
            }
        });
        return true;
    }

    /** Returns the index of its last entry. */
    public long await() throws IOException, InterruptedException {
        try {
            return index.get(LONGEST_WAIT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
            throw new IOException("the replica is too far behind its group", e);
        } catch (ExecutionException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    void discard() {
        index.cancel(false);
        try {
            Folders.delete(folder);
        } catch (IOException | UncheckedIOException e) {
            System.getLogger(TimedCheckpoint.class.getName()).log(Level.WARNING, "Cannot delete a cut's checkpoint", e);
        }
    }
}
