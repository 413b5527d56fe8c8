package dev.tallowpay.control.leader;

import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.wire.Heartbeat;
import dev.tallowpay.control.wire.Tier;
import java.util.Optional;
import java.util.stream.Stream;

/** Raises the format in force once every node that runs or should, and every agent that could start one, knows a newer one. */
record FormatStep(Observations heard) {
    void raise(Draft draft) {
        Stream<Optional<Heartbeat>> awaited = Stream.concat(
                draft.nodes(Cluster::shouldRun).stream().map(heard::of),
                // A spare that is silent may still run, if its whole host is.
                draft.nodes(node -> node.getSpare() && !hasNodeThatShouldRun(draft, node.getHost())).stream()
                        .map(spare -> heard.of(draft.hostOf(spare))));
        int known = Stream.concat(awaited, heard.all().stream().map(Optional::of))
                .mapToInt(beat -> beat.map(Heartbeat::getNewestFormat).orElse(0))
                .min()
                .orElse(0);
        if (known > draft.state().getFormat()) {
            draft.edit().setFormat(known);
            draft.because("format %s is in force", known);
        }
    }

    /** Members of the control group do not say which release they run. */
    private static boolean hasNodeThatShouldRun(Cluster cluster, String host) {
        return cluster.nodes(Cluster::shouldRun).stream()
                .anyMatch(
                        node -> node.getTier() != Tier.CONTROL && node.getHost().equals(host));
    }
}
