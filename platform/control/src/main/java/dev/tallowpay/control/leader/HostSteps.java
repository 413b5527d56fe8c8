package dev.tallowpay.control.leader;

import static dev.tallowpay.control.state.Timing.SILENCE_NANOS;

import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.wire.Endpoint;
import dev.tallowpay.control.wire.Heartbeat;
import dev.tallowpay.control.wire.Host;
import java.util.List;
import java.util.Optional;

/** Hosts join, change their addresses, and leave. */
record HostSteps(Observations heard) {
    /** Every view carries them. */
    private static final int MOST_DEPARTED = 64;

    void admit(Draft draft) {
        for (Host host : List.copyOf(draft.state().getHostsList())) {
            // A host that still speaks from its address has not moved: the other voice is a copy of it.
            Optional<Endpoint> moved = heard.claim(host).filter(_ -> heard.silenceNanos(host) >= SILENCE_NANOS);
            boolean shares = heard.of(host).map(Heartbeat::getSharesDirectory).orElse(host.getSharesDirectory());
            if (moved.isPresent()) {
                draft.put(host.toBuilder()
                        .setAddress(moved.get().getAddress())
                        .setPort(moved.get().getPort()));
                draft.because(
                        "host %s is now at %s", host.getName(), moved.get().getAddress());
            } else if (!host.getJoined() && heard.hasBeenHeard(host)) {
                draft.put(host.toBuilder().setJoined(true).setSharesDirectory(shares));
                draft.because("host %s has joined", host.getName());
            } else if (shares != host.getSharesDirectory()) {
                draft.put(host.toBuilder().setSharesDirectory(shares));
                draft.because("host %s %s its directory", host.getName(), shares ? "shares" : "no longer shares");
            }
        }
    }

    void forget(Draft draft) {
        for (Host host : List.copyOf(draft.state().getHostsList())) {
            if (host.getTiersCount() == 0
                    && draft.state().getSpec().getHostsList().stream()
                            .noneMatch(kept -> kept.getName().equals(host.getName()))
                    && draft.nodes(node -> node.getHost().equals(host.getName()))
                            .isEmpty()) {
                draft.edit().removeHosts(draft.state().getHostsList().indexOf(host));
                draft.edit().addDeparted(host);
                if (draft.state().getDepartedCount() > MOST_DEPARTED) {
                    draft.edit().removeDeparted(0);
                }
                draft.because("host %s has left", host.getName());
            }
        }
    }
}
