package dev.tallowpay.raft;

import dev.tallowpay.raft.wire.Message;

/**
 * What the parts of the core share.
 *
 * @param incarnation a random number that names this run of the process
 */
record Member(RaftConfig config, long incarnation, RaftLog log, DeclaredLoss loss, AwakeClock clock, Host host) {
    /** Sends the message under the current term. */
    boolean send(int to, Message.Builder message) {
        return host.send(to, message.setTerm(log.term()).build());
    }

    /** The membership by which this replica would be elected. */
    Membership electors() {
        return loss.applyTo(log.membership());
    }

    long delayMicros() {
        return Math.max(log.syncDelayNanos(), host.delayNanos()) / 1_000;
    }
}
