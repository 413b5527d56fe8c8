package dev.tallowpay.control.leader;

import static dev.tallowpay.control.state.Timing.SILENCE_NANOS;

import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.KeyKind;
import dev.tallowpay.control.wire.KeyRing;
import dev.tallowpay.control.wire.Tier;
import java.util.Optional;
import java.util.stream.Stream;

/** Brings a new key into use once its holders accept it, and sees an old one out. */
record KeySteps(Observations heard, Absences absences) {
    void advance(Draft draft) {
        for (KeyKind kind : Keys.KINDS) {
            KeyRing ring = Keys.ring(draft.state(), kind);
            String label = Keys.label(kind);
            if (ring.getCurrent() < Keys.newest(ring) && isKnown(draft, kind)) {
                Keys.put(draft, kind, ring.toBuilder().setCurrent(Keys.newest(ring)));
                draft.because("%s key %s is in use", label, Keys.newest(ring));
            } else if (ring.getRetiredBelow() < ring.getFloor()
                    && isKnown(draft, kind)
                    && (kind == KeyKind.LINK || storeRefusesBelow(draft, ring.getFloor()))) {
                Keys.put(draft, kind, ring.toBuilder().setRetiredBelow(ring.getFloor()));
                draft.because("%s keys below %s are retired", label, ring.getFloor());
            }
        }
    }

    /** A group that is being founded has no slots, or has not served them, and gets the floor before it does. */
    private boolean storeRefusesBelow(Cluster cluster, int floor) {
        return cluster
                .storeGroups(group -> group.getStage() != Group.Stage.FOUNDING
                        || !cluster.slots().slotsOf(group.getId()).isEmpty())
                .stream()
                .allMatch(group -> heard.reports(group.getId(), leader -> leader.getTokenFloor() >= floor));
    }

    /**
     * Whether the ring's last change has reached those who use it. A silent gateway is not waited for, since the store
     * refuses what it should have. A host that misses a link key is locked out, so it is waited for until it counts as lost.
     */
    private boolean isKnown(Cluster cluster, KeyKind kind) {
        long changedAt = Keys.ring(cluster.state(), kind).getChangedAt();
        if (kind == KeyKind.TOKEN) {
            return heard.ageNanos() >= SILENCE_NANOS
                    && Stream.concat(
                                    cluster.nodes(Tier.GATEWAY).stream().map(heard::of),
                                    cluster.state().getHostsList().stream().map(heard::of))
                            .flatMap(Optional::stream)
                            .allMatch(holder -> holder.getVersion() >= changedAt);
        }
        return heard.all().stream().allMatch(holder -> holder.getSavedVersion() >= changedAt)
                && cluster.state().getHostsList().stream()
                        .filter(Host::getJoined)
                        .allMatch(host -> (heard.hasBeenHeard(host) && heard.silenceNanos(host) < SILENCE_NANOS)
                                || absences.isOverdue(cluster, host));
    }
}
