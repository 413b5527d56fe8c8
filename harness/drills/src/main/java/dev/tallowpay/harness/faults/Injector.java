package dev.tallowpay.harness.faults;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.cluster.layout.Slot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Inflicts one fault of any kind on this machine's nodes. */
public final class Injector {
    private final Fleet fleet;
    private final ProcessFaults processes;
    private final DiskFaults disks;
    private final @Nullable NetworkFaults links;

    /**
     * Acts on the given nodes.
     *
     * @param backups where copies of data folders are kept
     * @param network null unless the drill runs in its own namespace
     */
    public Injector(Fleet fleet, Shim shim, Path backups, @Nullable PrivateNetwork network) {
        this.fleet = fleet;
        this.processes = new ProcessFaults(fleet);
        this.disks = new DiskFaults(fleet, processes, shim, backups);
        this.links = network == null ? null : new NetworkFaults(fleet, network);
    }

    /** Takes the copies that old disks will be made from. Copying stops a node, so call it before the load. */
    public void prepare(List<FaultPlan> plans) throws IOException, InterruptedException {
        for (Slot node : fleet.cluster().localSlots()) {
            if (plans.stream()
                    .anyMatch(plan -> plan.kind() == FaultKind.OLD_DISK
                            && plan.mayHit(node, fleet.cluster().slots()))) {
                disks.backUp(node);
            }
        }
    }

    /** Returns when the fault has been undone. */
    Evidence inflict(FaultPlan plan, List<Slot> nodes, long seed, Lifetime lifetime, Consumer<String> notes)
            throws IOException, InterruptedException {
        FaultPlan.Severity severity = plan.severity();
        return switch (plan.kind()) {
            case FREEZE -> processes.freeze(nodes, lifetime);
            case CRASH -> processes.crash(nodes, lifetime);
            case CPU_STARVATION -> processes.starve(nodes, severity.cpuShare(), lifetime);
            case ROLLING_RESTART -> processes.rollingRestart(nodes, lifetime);
            case CLOCK_STEP -> disks.clockStep(nodes, severity.clockStep(), lifetime);
            case SLOW_SYNC -> disks.slowSync(nodes, severity.delay(), lifetime);
            case STALLED_SYNC -> disks.stalledSync(nodes, lifetime);
            case FULL_DISK -> disks.fullDisk(nodes, lifetime);
            case POWER_LOSS -> disks.powerLoss(nodes, seed, lifetime);
            case EMPTY_DISK -> disks.emptyDisk(nodes, lifetime);
            case OLD_DISK -> disks.oldDisk(nodes, lifetime);
            case APPLY -> Changes.apply(fleet, severity.nodes(), lifetime, notes);
            case REPLACE -> {
                fleet.cluster().kill(nodes);
                disks.erase(nodes);
                yield Changes.replace(fleet, nodes, lifetime, notes);
            }
            case DRAIN -> Changes.drain(fleet, nodes, lifetime, notes);
            case DROP, RESET, DELAY, HOLD -> requireNonNull(links).inflict(plan, nodes, seed, lifetime);
        };
    }
}
