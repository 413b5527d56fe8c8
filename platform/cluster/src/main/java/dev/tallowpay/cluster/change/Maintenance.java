package dev.tallowpay.cluster.change;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.remote.Departure;
import dev.tallowpay.control.wire.Host;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Takes a host out of service for a while, or back into it. It keeps its nodes and their data. */
public record Maintenance(Cluster cluster, String host) {
    /** May be interrupted and repeated. */
    public void set(boolean drained) {
        try (Watch watch = new Watch(cluster, _ -> {})) {
            watch.requireLeader();
            if (drained) {
                Limits.requireNoEarlierRelease(cluster, "'drain'");
                requireMajorities();
            }
            watch.run(admin -> admin.drain(host, drained));
        }
    }

    /** The control group decides, but it knows only what replicas say of themselves. */
    private void requireMajorities() {
        Set<String> out = cluster.view().getHostsList().stream()
                .filter(known -> known.getDrained() || known.getName().equals(host))
                .map(Host::getName)
                .collect(Collectors.toSet());
        List<Slot> leaving = cluster.layout().allSlots().stream()
                .filter(slot -> slot.isReplica() && out.contains(slot.host().name()))
                .toList();
        for (int group : new Departure(cluster, leaving).check()) {
            if (leaving.stream()
                    .anyMatch(
                            slot -> slot.group() == group && slot.host().name().equals(host))) {
                throw new InputException(
                        "store group %s cannot do without %s: its replicas on other hosts in service would not commit"
                                .formatted(group, host));
            }
        }
    }
}
