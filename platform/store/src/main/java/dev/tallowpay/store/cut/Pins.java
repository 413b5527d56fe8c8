package dev.tallowpay.store.cut;

import com.google.protobuf.ByteString;
import dev.tallowpay.files.Folders;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.store.api.cut.Pinned;
import dev.tallowpay.store.api.cut.Sums;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints that a replica keeps for cuts. Each keeps the disk from freeing files that have since been merged, so
 * one whose command has fallen silent is dropped. For any thread but the loop's.
 */
final class Pins {
    private static final Duration LEASE = Duration.ofSeconds(30);
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);
    private static final Duration POLL = Duration.ofMillis(5);

    private static final class Leased {
        final Pin pin;
        volatile long usedAt = System.nanoTime();
        volatile @Nullable Future<Sums> sums;

        Leased(Pin pin) {
            this.pin = pin;
        }
    }

    private final CheckpointSource source;
    private final Path folder;
    private final int shard;
    private final Supplier<Roster> roster;
    private final Map<String, Leased> byCut = new ConcurrentHashMap<>();

    /** The folder must be on the state's file system, and is expected to be emptied at each start. */
    Pins(CheckpointSource source, Path folder, int shard, Supplier<Roster> roster) {
        this.source = source;
        this.folder = folder;
        this.shard = shard;
        this.roster = roster;
    }

    /** Takes a checkpoint once the replica has applied this index. It replaces an earlier one of the same cut. */
    synchronized Pinned take(String cut, long index) throws IOException {
        long giveUpAt = System.nanoTime() + LONGEST_WAIT.toNanos();
        while (source.appliedIndex() < index) {
            if (System.nanoTime() - giveUpAt > 0) {
                throw new IOException("the replica is too far behind its group");
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
        drop(cut);
        Path checkpoint = folder.resolve("cut-" + Long.parseUnsignedLong(cut));
        try {
            Pin pin = new Pin(
                    checkpoint,
                    source.checkpoint(checkpoint),
                    shard,
                    roster.get().shards(),
                    roster.get().slots().foundingShards());
            Pinned pinned = pin.describe();
            byCut.put(cut, new Leased(pin));
            return pinned;
        } catch (IOException | RuntimeException e) {
            delete(checkpoint);
            throw e;
        }
    }

    /** Also renews the lease. */
    Pin get(String cut) throws IOException {
        return leased(cut).pin;
    }

    /** The first call starts the work. An answer that is not finished means that the caller should ask again. */
    Sums sum(String cut, List<ByteString> recollections) throws IOException, InterruptedException {
        Leased leased = leased(cut);
        Future<Sums> sums = leased.sums;
        if (sums == null) {
            FutureTask<Sums> task = new FutureTask<>(() -> leased.pin.sum(recollections));
            Thread.ofPlatform().name("books").daemon().start(task);
            sums = task;
            leased.sums = task;
        }
        try {
            return sums.get(LONGEST_WAIT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException notYet) {
            return Sums.getDefaultInstance();
        } catch (ExecutionException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    void drop(String cut) {
        Leased leased = byCut.remove(cut);
        if (leased == null) {
            return;
        }
        Future<Sums> sums = leased.sums;
        if (sums != null) {
            sums.cancel(true);
        }
        delete(leased.pin.folder());
    }

    private static void delete(Path checkpoint) {
        try {
            Folders.delete(checkpoint);
        } catch (IOException e) {
            System.getLogger(Pins.class.getName()).log(Level.WARNING, "cannot delete a cut's checkpoint", e);
        }
    }

    boolean isEmpty() {
        return byCut.isEmpty();
    }

    void dropAbandoned() {
        byCut.forEach((cut, leased) -> {
            if (System.nanoTime() - leased.usedAt > LEASE.toNanos()) {
                drop(cut);
            }
        });
    }

    private Leased leased(String cut) throws IOException {
        Leased leased = byCut.get(cut);
        if (leased == null) {
            throw new IOException("the replica no longer has this cut's checkpoint");
        }
        leased.usedAt = System.nanoTime();
        return leased;
    }
}
