package dev.tallowpay.raft;

import dev.tallowpay.raft.wire.Message;
import java.util.List;

/**
 * What the parts of the core share.
 *
 * @param incarnation a random number that names this run of the process
 */
record Member(
        RaftConfig config,
        long incarnation,
        RaftLog log,
        DeclaredLoss loss,
        Absence absence,
        AwakeClock clock,
        Host host) {
    /** Sends the message under the current term. */
    boolean send(int to, Message.Builder message) {
        return host.send(to, message.setTerm(log.term()).build());
    }

    /** The membership with which this replica would lead, if the peer's vote elected it. */
    Membership electedBy(int peer) {
        return loss.applyTo(log.membership(), peer);
    }

    /** Whether this replica and the peer are a quorum. */
    boolean quorumWith(int peer) {
        Membership membership = electedBy(peer);
        return membership.votes(config.self()) && membership.votes(peer);
    }

    /** The peers whose vote would elect this replica. None, if it has no vote itself. */
    List<Integer> electors() {
        return host.peers().stream().filter(this::quorumWith).toList();
    }

    long delayMicros() {
        return Math.max(log.syncDelayNanos(), host.delayNanos()) / 1_000;
    }
}
