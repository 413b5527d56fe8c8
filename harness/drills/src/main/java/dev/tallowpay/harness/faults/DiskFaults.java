package dev.tallowpay.harness.faults;

import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.process.Standbys;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.files.Folders;
import dev.tallowpay.harness.faults.ShimControl.Field;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;

/** Faults of a node's disk, and of its wall clock, which the same shim provides. */
final class DiskFaults {
    /**
     * A sync takes well under a millisecond, so a kill alone would seldom find anything unsynced.
     * The disk therefore finishes no sync for this long before its power goes.
     */
    private static final Duration LAST_GASP = Duration.ofMillis(100);

    private final Fleet fleet;
    private final ProcessFaults processFaults;
    private final Shim shim;
    private final Path backups;

    DiskFaults(Fleet fleet, ProcessFaults processFaults, Shim shim, Path backups) {
        this.fleet = fleet;
        this.processFaults = processFaults;
        this.shim = shim;
        this.backups = backups;
    }

    Evidence slowSync(List<Slot> nodes, Duration delay, Lifetime lifetime) throws InterruptedException {
        return Evidence.ofAny(
                hold(nodes, Field.SYNC_DELAY_NANOS, delay.toNanos(), Field.SYNCS_HELD, lifetime), "syncs slowed");
    }

    Evidence stalledSync(List<Slot> nodes, Lifetime lifetime) throws InterruptedException {
        return Evidence.ofAny(hold(nodes, Field.SYNCS_STALLED, 1, Field.SYNCS_HELD, lifetime), "syncs stalled");
    }

    /** A node may rightly exit when it cannot write; it is launched again when there is room. */
    Evidence fullDisk(List<Slot> nodes, Lifetime lifetime) throws InterruptedException {
        long refused = hold(nodes, Field.DISK_FULL, 1, Field.WRITES_REFUSED, lifetime);
        new Startup(fleet.cluster()).start(nodes);
        return Evidence.ofAny(refused, "writes failed with ENOSPC");
    }

    /** Under the harness every node reads its wall clock ten times a second, whether it needs to or not. */
    Evidence clockStep(List<Slot> nodes, Duration step, Lifetime lifetime) throws InterruptedException {
        Field reads = Field.CLOCK_READS_STEPPED;
        List<Long> before =
                nodes.stream().map(node -> sum(List.of(node), reads)).toList();
        hold(nodes, Field.CLOCK_OFFSET_NANOS, step.toNanos(), reads, lifetime);
        long stepped = IntStream.range(0, nodes.size())
                .filter(i -> sum(List.of(nodes.get(i)), reads) > before.get(i))
                .count();
        return Evidence.ofAll(stepped, nodes.size(), "nodes seen to read a stepped clock");
    }

    Evidence powerLoss(List<Slot> nodes, long seed, Lifetime lifetime) throws IOException, InterruptedException {
        boolean recorded = shim.isLoadedIn(fleet.processes(nodes));
        add(nodes, Field.SYNCS_STALLED, 1);
        lifetime.pause(LAST_GASP);
        Evidence crash = processFaults.crash(nodes, lifetime, () -> {
            add(nodes, Field.SYNCS_STALLED, -1);
            // With 'standbys: always' there are some.
            fleet.cluster().folder().whileLocked(new Standbys(fleet.cluster().folder())::dismissAll);
            Random random = new Random(seed);
            long lostBytes = 0;
            for (Slot node : nodes) {
                lostBytes += UnsyncedWrites.drop(shim.undoFolder(node.name()), dataDir(node), random);
            }
            return String.format(Locale.ROOT, ", %,d unsynced bytes lost", lostBytes);
        });
        return recorded ? crash : new Evidence(false, "the shim was not loaded, so no write could be undone");
    }

    Evidence emptyDisk(List<Slot> nodes, Lifetime lifetime) throws IOException, InterruptedException {
        return processFaults.crash(nodes, lifetime, () -> {
            erase(nodes);
            return ", their data deleted";
        });
    }

    void erase(List<Slot> nodes) throws IOException {
        for (Slot node : nodes) {
            Path data = dataDir(node);
            Folders.delete(data);
            Files.createDirectories(data);
        }
    }

    Evidence oldDisk(List<Slot> nodes, Lifetime lifetime) throws IOException, InterruptedException {
        return processFaults.crash(nodes, lifetime, () -> {
            for (Slot node : nodes) {
                Path data = dataDir(node);
                Folders.delete(data);
                Folders.copy(backups.resolve(node.name()), data);
            }
            return ", their data put back as it was before the load";
        });
    }

    /** Copies the data of a running node as a disk snapshot would: at one instant, unannounced. */
    void backUp(Slot node) throws IOException, InterruptedException {
        List<ProcessHandle> process = fleet.processes(List.of(node));
        fleet.freeze(process);
        try {
            // A thread stops only when its present system call returns.
            Thread.sleep(20);
            Folders.copy(dataDir(node), backups.resolve(node.name()));
        } finally {
            fleet.thaw(process);
        }
    }

    /** Changes a setting for the lifetime, and returns how far the counter moved on all the nodes. */
    private long hold(List<Slot> nodes, Field setting, long amount, Field counter, Lifetime lifetime)
            throws InterruptedException {
        long before = sum(nodes, counter);
        add(nodes, setting, amount);
        try {
            lifetime.awaitEnd();
        } finally {
            add(nodes, setting, -amount);
        }
        return sum(nodes, counter) - before;
    }

    private void add(List<Slot> nodes, Field setting, long amount) {
        nodes.forEach(node -> shim.control(node.name()).add(setting, amount));
    }

    private long sum(List<Slot> nodes, Field counter) {
        return nodes.stream()
                .mapToLong(node -> shim.control(node.name()).get(counter))
                .sum();
    }

    /** It may be a link to another disk. */
    private Path dataDir(Slot node) throws IOException {
        return Files.createDirectories(fleet.cluster().dataDir(node)).toRealPath();
    }
}
