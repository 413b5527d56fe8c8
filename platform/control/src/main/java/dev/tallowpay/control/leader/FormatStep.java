package dev.tallowpay.control.leader;

import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.wire.Heartbeat;

/** Raises the format in force once every node that should be running has said that it knows a newer one. */
record FormatStep(Observations heard) {
    void raise(Draft draft) {
        int known = draft.nodes(Cluster::shouldRun).stream()
                .mapToInt(node -> heard.of(node).map(Heartbeat::getNewestFormat).orElse(0))
                .min()
                .orElse(0);
        if (known > draft.state().getFormat()) {
            draft.edit().setFormat(known);
            draft.because("format %s is in force", known);
        }
    }
}
