package dev.tallowpay.store.replica;

import dev.tallowpay.store.history.History;
import dev.tallowpay.store.trust.Trust;

/** How much a replica would hold up its group as leader, by things other than its own work and its log's disk. */
record Fitness(
        Applier applier,
        Reachability reachability,
        DiskWait diskWait,
        ColdRequests cold,
        Intake intake,
        Delivery delivery,
        Ticker ticker,
        Trust trust,
        GroupView group,
        Peers peers) {
    private static final long WITHOUT_ROOM_NANOS = 1_000_000_000;

    /** Enough to hand over, and little enough to take over from a leader without room. */
    private static final long HAMPERED_NANOS = WITHOUT_ROOM_NANOS / 5;

    /** So much worse that the leadership goes to a replica that is only damaged. */
    private static final long TORN_NANOS = 5 * WITHOUT_ROOM_NANOS;

    /**
     * A serving leader's apply queue is load, which would follow the leadership, so it does not count. What a new one
     * must first apply does: the longest log wins an election, however far behind its state is.
     */
    long delayNanos() {
        if (applier.torn()) {
            return TORN_NANOS;
        }
        if (applier.damaged()
                || !applier.progress().hasRoom()
                || !applier.history().map(History::isLoaded).orElse(true)
                || reachability.cutOffFromATier()
                || trust.lacksArchive()) {
            return WITHOUT_ROOM_NANOS;
        }
        boolean hampered = diskWait.lately() || cold.diskIsSlow() || reachability.cutOffFromANode() || group.drained();
        long lag = Math.max(hampered ? HAMPERED_NANOS : 0, intake.open() ? 0 : delivery.lagNanos());
        long network = peers.allAreElsewhere() ? SlowLinks.delayNanos(peers.lagsNanos()) : 0;
        return Math.max(Math.max(ticker.starvationNanos(), network), lag);
    }
}
