package dev.tallowpay.store.trust;

import dev.tallowpay.raft.EntryId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Copies the cluster's disks, puts old copies back, and tells the judge which witnesses are left. */
final class Rollbacks {
    private record Copy(
            List<StoreMachine.Data> data, List<StoreMachine.MemoryPosition> watermarks, ControlMachine.Disk control) {}

    private final World world;
    private final List<Copy> copies = new ArrayList<>();

    private int count;

    Rollbacks(World world) {
        this.world = world;
    }

    int count() {
        return count;
    }

    void copy() {
        world.trace("the disks are copied");
        copies.add(new Copy(
                world.stores.stream().map(store -> store.data.copy()).toList(),
                world.stores.stream().map(store -> store.watermark.copy()).toList(),
                world.control.disk.copy()));
    }

    /** Of two replicas or all. They are left down. */
    void putBack() {
        count++;
        world.skipWallClock(Duration.ofMinutes(2));
        // Later copies may be of a history that is about to be left.
        copies.subList(world.random.nextInt(copies.size()) + 1, copies.size()).clear();
        List<StoreMachine> stores = new ArrayList<>(world.stores);
        if (world.chance(0.3)) {
            stores.remove(world.any(stores));
        }
        boolean wholeHosts = world.chance(0.6);
        boolean withControl = wholeHosts && world.chance(0.5);
        boolean atOneTime = world.chance(0.7);
        for (StoreMachine store : stores) {
            Copy copy = atOneTime ? copies.getLast() : world.any(copies);
            store.kill();
            store.data = copy.data().get(store.id()).copy();
            store.watermark = wholeHosts ? copy.watermarks().get(store.id()).copy() : store.watermark;
        }
        if (withControl) {
            world.control.kill();
            world.control.disk = copies.getLast().control().copy();
        }
        if (world.chance(0.6)) {
            world.caller.restart();
        }
        world.trace("replicas %s go back; with their watermarks: %s; with the control node: %s"
                .formatted(stores.stream().map(StoreMachine::id).toList(), wholeHosts, withControl));
        tellJudge(stores, withControl);
    }

    private void tellJudge(List<StoreMachine> wentBack, boolean withControl) {
        List<Write> watermarks = world.stores.stream().map(this::watermarkOf).toList();
        Write control = world.judge.writeOf(world.control.disk.mark());
        Write archive = world.judge.writeOf(archivedMark());
        List<Write> awaited = new ArrayList<>(List.of(control));
        if (world.votesOut) {
            // Those that went back may not know the third as a member, and either of them may lead.
            awaited.add(wentBack.stream()
                    .map(this::watermarkOf)
                    .reduce(Write::sharedWith)
                    .orElseThrow());
        } else {
            awaited.addAll(watermarks);
        }
        if (withControl) {
            awaited.add(archive);
        }
        List<Write> all = Stream.concat(
                        watermarks.stream(), Stream.of(control, archive, world.judge.writeOf(world.caller.memory())))
                .toList();
        world.trace("watermarks %s, control %s, archive %s, caller %s"
                .formatted(watermarks, control, archive, all.getLast()));
        world.judge.wentBack(awaited, all);
    }

    private Write watermarkOf(StoreMachine store) {
        return world.judge.writeOf(store.watermark.read().latest());
    }

    private EntryId archivedMark() {
        try {
            return world.hasArchive
                    ? MarkCheck.entry(world.archive.marks(() -> false).latest())
                    : EntryId.ORIGIN;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
