package dev.tallowpay.store;

import dev.tallowpay.files.Folders;
import dev.tallowpay.raft.EntryId;
import dev.tallowpay.rpc.Console;
import dev.tallowpay.rpc.Role;
import dev.tallowpay.store.backup.TailFinding;
import dev.tallowpay.store.folder.DataFolder;
import dev.tallowpay.store.folder.PendingState;
import dev.tallowpay.store.folder.WatermarkFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stands before a replica, and lets {@code accept-loss} start it again from the end of its group's archived log. All replicas
 * first prepare that state, then all halt, and only then do any resume: one that met the old history would refuse its folder.
 * Use on the loop.
 */
final class ArchiveCatchUp implements Role {
    private static final byte[] NOT_YET = {};
    private static final byte[] DONE = {};
    private static final long ANSWER_WITHIN_SECONDS = 2;
    private static final Executor THREADS =
            work -> Thread.ofPlatform().name("catch-up").daemon().start(work);

    /** What the running replica contributes. Call {@link #compare} off the loop. */
    interface Comparer {
        TailFinding compare(EntryId lastWrite, boolean asFarAsReadable, Path scratch, Path checkpoint)
                throws IOException;
    }

    private record Prepared(TailFinding finding, EntryId lastWrite) {}

    private final Executor loop;
    private final Runnable release;
    private final PendingState pending;
    private final Supplier<Role> start;
    private final Supplier<Optional<Comparer>> comparer;

    /** None while it is halted. */
    private @Nullable Role running;

    private @Nullable CompletableFuture<Prepared> preparing;
    private @Nullable Prepared prepared;
    private CompletableFuture<byte[]> halting = CompletableFuture.completedFuture(DONE);
    private boolean stopping;

    /**
     * @param release frees what a stopped replica held, for the next start
     * @param comparer gives none unless a replica has its folder open
     */
    ArchiveCatchUp(
            Executor loop,
            DataFolder folder,
            Supplier<Role> start,
            Runnable release,
            Supplier<Optional<Comparer>> comparer) {
        this.loop = loop;
        this.release = release;
        this.start = start;
        this.comparer = comparer;
        pending = new PendingState(folder);
        running = pending.exists() ? null : start.get();
    }

    @Override
    public boolean ready() {
        return running != null && running.ready();
    }

    @Override
    public Map<String, Object> status() {
        return running != null
                ? running.status()
                : Map.of(
                        "role",
                        "halted",
                        "problem",
                        "it is catching up from the archive. If 'accept-loss %s' was interrupted, run it again"
                                .formatted(pending.folder().seat().shard()));
    }

    boolean isHalted() {
        return running == null;
    }

    @Override
    public Console console() {
        return words -> words.getFirst().equals("catch-up")
                ? step(words.get(1))
                : (running == null ? Console.NONE : running.console()).answer(words);
    }

    @Override
    public void stop(Runnable stopped) {
        stopping = true;
        var _ = halting.whenComplete((_, _) -> {
            if (running == null) {
                stopped.run();
            } else {
                running.stop(stopped);
            }
        });
    }

    private CompletableFuture<byte[]> step(String name) {
        try {
            if (stopping || !halting.isDone()) {
                throw new IOException("it is stopping");
            }
            return switch (name) {
                case "prepare" -> prepare(false);
                case "prepare-readable" -> prepare(true);
                case "halt" -> halt();
                case "resume" -> resume();
                default -> throw new IOException("no step " + name);
            };
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** The caller asks again until it gets a finding or a failure. */
    private CompletableFuture<byte[]> prepare(boolean asFarAsReadable) {
        Optional<Comparer> replica = comparer.get().filter(_ -> running != null);
        if (replica.isEmpty()) {
            return CompletableFuture.completedFuture(TailFinding.NOTHING.toBytes());
        }
        if (preparing == null) {
            prepared = null;
            preparing = inBackground(replica.get(), asFarAsReadable);
        }
        CompletableFuture<Prepared> work = preparing;
        CompletableFuture<byte[]> answer =
                new CompletableFuture<byte[]>().completeOnTimeout(NOT_YET, ANSWER_WITHIN_SECONDS, TimeUnit.SECONDS);
        var _ = work.whenCompleteAsync(
                (result, failure) -> {
                    if (failure == null
                            ? answer.complete(result.finding().toBytes())
                            : answer.completeExceptionally(failure)) {
                        prepared = result;
                        preparing = null;
                    }
                },
                loop);
        return answer;
    }

    private CompletableFuture<Prepared> inBackground(Comparer replica, boolean asFarAsReadable) {
        CompletableFuture<Prepared> result = new CompletableFuture<>();
        THREADS.execute(() -> {
            try {
                result.complete(draft(replica, asFarAsReadable));
            } catch (IOException | RuntimeException e) {
                // Nothing that the archive's library throws may stop the replica.
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    private Prepared draft(Comparer replica, boolean asFarAsReadable) throws IOException {
        Folders.delete(pending.draft());
        Path scratch = Files.createDirectories(pending.draft().resolve("scratch"));
        try {
            EntryId lastWrite = lastWrite();
            return new Prepared(
                    replica.compare(lastWrite, asFarAsReadable, scratch, pending.draftCheckpoint()), lastWrite);
        } finally {
            Folders.delete(scratch);
            Folders.sync(pending.draft());
        }
    }

    private CompletableFuture<byte[]> halt() throws IOException {
        if (running == null || comparer.get().isEmpty()) {
            return CompletableFuture.completedFuture(DONE);
        }
        if (prepared == null) {
            throw new IOException("it has prepared nothing since it started");
        }
        EntryId compared = prepared.lastWrite();
        prepared = null;
        CompletableFuture<byte[]> halted = new CompletableFuture<>();
        halting = halted;
        running.stop(() -> {
            running = null;
            release.run();
            try {
                if (!lastWrite().equals(compared)) {
                    throw new IOException("it has taken writes meanwhile");
                }
                pending.commitDraft();
                halted.complete(DONE);
            } catch (IOException e) {
                running = pending.exists() ? null : start.get();
                halted.completeExceptionally(e);
            }
        });
        return halted;
    }

    private CompletableFuture<byte[]> resume() throws IOException {
        if (running == null) {
            pending.install();
            running = start.get();
        }
        return CompletableFuture.completedFuture(DONE);
    }

    private EntryId lastWrite() throws IOException {
        DataFolder folder = pending.folder();
        return new WatermarkFile(
                        folder.applied(), folder.seat().cluster(), folder.seat().shard())
                .read()
                .latest();
    }
}
