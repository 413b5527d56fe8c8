package dev.tallowpay.raft;

import dev.tallowpay.raft.wire.Message;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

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

    /** The membership by which these votes, with its own, elect this replica. Empty if they do not. */
    Optional<Membership> electedBy(Set<Integer> peers) {
        return Stream.concat(Stream.of(config.self()), peers.stream())
                .map(peer -> loss.applyTo(log.membership(), peer))
                .filter(membership -> membership.votes(config.self()))
                .filter(membership -> membership.quorum().reachedBy(id -> id == config.self() || peers.contains(id)))
                .findFirst();
    }

    /** The peers whose votes would count for this replica. */
    List<Integer> electors() {
        return host.peers().stream()
                .filter(peer -> loss.applyTo(log.membership(), peer).members().contains(peer))
                .toList();
    }

    int rank(int replica) {
        return host.placement().rank(replica);
    }

    long delayMicros() {
        return Math.max(log.syncDelayNanos(), host.delayNanos()) / 1_000;
    }
}
