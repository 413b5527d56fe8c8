package dev.tallowpay.store.replica;

import dev.tallowpay.rpc.Beat;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import java.util.List;

/**
 * A round of replication costs three syncs and a dozen wake-ups whatever it carries, so rounds are spaced out when
 * CPU is short. Even then a lone caller hardly waits, and a crowd shares the cost. With CPU to spare, only
 * a crowd waits, and only briefly. A cluster that has a {@link Beat} makes one round of a crowd in each. Use on the loop.
 */
final class RoundSpacing {
    private static final long PER_REQUEST_NANOS = 1_000_000;
    private static final long MAX_FOR_REQUESTS_NANOS = 8_000_000;

    /** For a machine that leads one shard at most. The network takes much of a request's time, and the syncs are spread. */
    private static final long MAX_ACROSS_MACHINES_NANOS = 3_000_000;

    /** Many shards with a few requests each would otherwise fill a machine with rounds. */
    private static final long SYNCS_PER_S_OF_A_MACHINE = 9_000;

    /** From 10,000 requests a second on, a group makes at most 1,000 rounds. See journal/store-cpu.md. */
    private static final long CROWD_NANOS = 1_000_000;

    private static final int CROWD = 10;

    /** A round waits for as long as each further millisecond brings so many. Callers who all wait already bring none. */
    private static final int THRONG = 15;

    /** See journal/store-loop.md. */
    private static final long MAX_FOR_A_THRONG_NANOS = 4_000_000;

    /** Only rounds whose wait ends with nobody coming show such callers. After so many in a row, few rounds try it. */
    private static final int WAITS_IN_VAIN = 2;

    private static final int ROUNDS_PER_TRY = 32;

    /** More than this come in bunches, from turns that are further apart than one wait. */
    private static final int MOST_WHO_ALL_WAIT = 128;

    private final long leastNanos;
    private final long maxForRequestsNanos;

    private final Beat beat;
    private long beganAt;
    private long dueAt;
    private long gathered;
    private long lookedAt;
    private long gatheredAtLook;
    private long roundsInVain;

    RoundSpacing(Roster roster, Peer self, Beat beat, long now) {
        this.beat = beat;
        beganAt = now;
        dueAt = now;
        lookedAt = now;
        List<Peer> replicas = roster.tier(Tier.STORE);
        long replicasHere = replicas.stream()
                .filter(replica -> replica.sharesMachineWith(self) || replica.isOnLoopback())
                .count();
        leastNanos = replicasHere * 1_000_000_000 / SYNCS_PER_S_OF_A_MACHINE;
        boolean crowded = replicasHere == replicas.size()
                || replicasHere > replicas.size() / Math.max(1, roster.groups().size());
        maxForRequestsNanos = crowded ? MAX_FOR_REQUESTS_NANOS : MAX_ACROSS_MACHINES_NANOS;
    }

    void countRequest() {
        gathered++;
    }

    /** 0 if a round may begin now. Otherwise ask again by then. */
    long nanosToWait(long now) {
        if (beat.isKept(now)) {
            return Math.max(0, beat.nextAfter(beganAt) - now);
        }
        long left = beganAt + Math.min(MAX_FOR_A_THRONG_NANOS, maxForRequestsNanos) - now;
        boolean thronged = (gathered - gatheredAtLook) * CROWD_NANOS >= THRONG * Math.max(CROWD_NANOS, now - lookedAt);
        if (now - dueAt >= 0 && left > 0 && thronged && mayWait()) {
            dueAt = now + Math.min(CROWD_NANOS, left);
            lookedAt = now;
            gatheredAtLook = gathered;
        }
        return Math.max(0, dueAt - now);
    }

    /**
     * Unless a round is under way, the requests of the next one may as well gather in their sockets.
     *
     * @param requests all that are still to be answered
     */
    void restIfNoneIsUnderWay(int requests) {
        if (requests <= gathered) {
            beat.awaitNextAfter(beganAt);
        }
    }

    /** Only where rounds keep a beat, so that the next finds out soon if a follower is late. The requests are as above. */
    boolean maySpareAFollower(int requests, long now) {
        return beat.isKept(now) && requests <= gathered;
    }

    private boolean mayWait() {
        return roundsInVain < WAITS_IN_VAIN || roundsInVain % ROUNDS_PER_TRY == 0 || gathered > MOST_WHO_ALL_WAIT;
    }

    void beginRound(long now, double pressure) {
        if (gatheredAtLook > 0) {
            roundsInVain = gathered == gatheredAtLook ? roundsInVain + 1 : 0;
        } else if (!mayWait()) {
            roundsInVain++;
        }
        beat.count(gathered, now);
        beganAt = now;
        dueAt = now + nanosAfter(gathered, pressure);
        lookedAt = now;
        gathered = 0;
        gatheredAtLook = 0;
    }

    /**
     * The least time from a round with this many requests to the next. The first millisecond saves the most, so it grows with
     * the square of the loop's pressure.
     */
    long nanosAfter(long requests, double pressure) {
        long most = Math.max(leastNanos, Math.min(maxForRequestsNanos, requests * PER_REQUEST_NANOS));
        double crowding = Math.clamp((requests - 2.0) / (CROWD - 2), 0, 1);
        return (long) Math.max(crowding * CROWD_NANOS, pressure * pressure * most);
    }
}
