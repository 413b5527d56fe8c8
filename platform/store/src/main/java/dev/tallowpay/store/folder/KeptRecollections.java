package dev.tallowpay.store.folder;

import dev.tallowpay.raft.EntryId;
import dev.tallowpay.rpc.Landmark;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Recollections;
import dev.tallowpay.rpc.Roster;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Carries a caller's {@link Recollections} over its restart, as watermarks in its host's folder. A group with a replica on
 * this machine has one there already. They are only evidence: a node that cannot read or write them goes on without.
 */
public final class KeptRecollections {
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final Duration LONGEST_CLOSE = Duration.ofSeconds(2);
    private static final System.Logger LOG = System.getLogger(KeptRecollections.class.getName());

    private final Path seats;
    private final long cluster;
    private final Node node;
    private final ExecutorService disk = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("recollections").daemon().factory());
    private final Map<Integer, WatermarkFile> files = new HashMap<>();
    private CompletableFuture<Void> saving = CompletableFuture.completedFuture(null);
    private Map<Integer, EntryId> saved = Map.of();
    private boolean failing;

    public KeptRecollections(Path seats, long cluster, Node node) {
        this.seats = seats;
        this.cluster = cluster;
        this.node = node;
    }

    /** Call before the node dials the store. */
    public void start(Roster roster) {
        for (int group : roster.groups()) {
            Peer replica = roster.replicas(group).getFirst();
            try {
                EntryId mark = file(group).read().latest();
                if (!mark.equals(EntryId.ORIGIN)) {
                    Landmark kept = new Landmark(cluster, mark.term(), mark.index(), mark.opening(), mark.checksum());
                    node.loop().execute(() -> node.recollections().keep(replica, kept));
                }
            } catch (IOException e) {
                LOG.log(Level.WARNING, "starting without a watermark: {0}", e.toString());
            }
        }
        node.loop().execute(() -> node.loop().every(PERIOD, this::saveUnlessBusy));
    }

    /** Call when the last answer has been passed on, while the loop still runs. */
    public void close() {
        CompletableFuture.supplyAsync(this::ofOtherMachines, node.loop())
                .thenAcceptAsync(this::saveAndSync, disk)
                .completeOnTimeout(null, LONGEST_CLOSE.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private void saveUnlessBusy() {
        Map<Integer, EntryId> marks = ofOtherMachines();
        if (!marks.isEmpty() && saving.isDone()) {
            saving = CompletableFuture.runAsync(() -> save(marks), disk);
        }
    }

    private Map<Integer, EntryId> ofOtherMachines() {
        Map<Integer, EntryId> marks = new HashMap<>();
        node.recollections().forEachKept((group, kept) -> {
            if (node.roster().hasGroup(group)
                    && kept.cluster() == cluster
                    && node.roster().replicas(group).stream().noneMatch(node.self()::sharesMachineWith)) {
                marks.put(group, new EntryId(kept.index(), kept.term(), kept.opening(), kept.checksum()));
            }
        });
        return marks;
    }

    private void save(Map<Integer, EntryId> marks) {
        try {
            for (Map.Entry<Integer, EntryId> mark : marks.entrySet()) {
                if (!mark.getValue().equals(saved.get(mark.getKey()))) {
                    file(mark.getKey()).write(new PositionFile.Contents(mark.getValue()));
                }
            }
            saved = marks;
            failing = false;
        } catch (IOException e) {
            LOG.log(failing ? Level.DEBUG : Level.WARNING, "cannot write a watermark: {0}", e.toString());
            failing = true;
        }
    }

    private void saveAndSync(Map<Integer, EntryId> marks) {
        save(marks);
        try {
            for (WatermarkFile file : files.values()) {
                file.close();
            }
        } catch (IOException e) {
            LOG.log(Level.WARNING, "cannot sync a watermark: {0}", e.toString());
        }
    }

    private WatermarkFile file(int group) {
        return files.computeIfAbsent(
                group,
                _ -> new WatermarkFile(
                        seats.resolve(node.self().name() + ".group-" + group + ".watermark"), cluster, group));
    }
}
