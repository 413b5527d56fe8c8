package dev.tallowpay.rpc;

import java.time.Duration;

/**
 * Lets the nodes of a long subset take its calls in turn, a few dozen milliseconds each. A node then works in full
 * batches with its code in the processor's cache, and sleeps until its next shift, where an even share at every moment
 * would wake it for each call. Over a round all do the same work, so all stay compiled and keep their prices current.
 *
 * <p>Callers agree on who is on duty by the wall clock, and on how many posts the subset needs by their own rates.
 * Disagreement only makes batches smaller.
 */
final class Shifts {
    /** Shorter than the time for which a pricing node goes on polling prices that nobody asks for. */
    static final Duration ROUND = Duration.ofMillis(660);

    /** Bounds a caller's links. The nodes beyond a team wait until the load calls for more posts. */
    static final int MAX_TEAM = 12;

    /** Where a subset lies on one machine, a further node brings no CPU, and takes some to compile and to follow prices. */
    static final int MAX_TEAM_ON_ONE_MACHINE = 4;

    /** Fills a node's turns, and takes about half of a core. */
    static final double POST_CALLS_PER_S = 15_000;

    /** A subset this short has few wake-ups to save, and its callers use all of it whenever one node is slow. */
    private static final int SHORT_LANE = 3;

    private final int places;
    private final int lanes;
    private final double postCallsPerS;
    private final int maxTeam;
    private int posts;
    private int team;

    /**
     * @param places the nodes in the subset, rounded up
     * @param lanes so many equal parts of it each have a post at any load, and gain further ones together
     */
    Shifts(int places, int lanes, double postCallsPerS, boolean oneMachine) {
        this.postCallsPerS = postCallsPerS;
        this.lanes = lanes;
        this.maxTeam = oneMachine ? MAX_TEAM_ON_ONE_MACHINE : MAX_TEAM;
        this.places = places;
        staffFor(0);
    }

    /** @param callsPerS of all callers of the subset together */
    void staffFor(double callsPerS) {
        posts = rotate()
                ? (int) Math.clamp(lanes * Math.ceil(callsPerS / lanes / postCallsPerS), lanes, places)
                : places;
        team = Math.min(maxTeam, Math.ceilDiv(places, posts));
    }

    /** For a stretch that is not a subset. */
    static Shifts none() {
        return new Shifts(1, 1, POST_CALLS_PER_S, false);
    }

    boolean rotate() {
        return areWorthIt(places, lanes);
    }

    static boolean areWorthIt(int places, int lanes) {
        return places > SHORT_LANE * lanes;
    }

    /** Moves a point of the subset, from 0 to 1, to the node that is on duty for it. */
    double onDuty(double point, long wallMillis) {
        long shift = Math.floorMod(wallMillis, ROUND.toMillis()) * team / ROUND.toMillis();
        int post = (int) (point * posts);
        return (double) post / posts + (shift + point * posts - post) / Math.max(places, posts * team);
    }
}
