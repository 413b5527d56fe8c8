package dev.tallowpay.rpc;

import java.time.Duration;

/**
 * The timetable of a cluster whose nodes share one machine, and so one clock. All gateways take their turn at the start of a
 * beat. Their calls run through pricing and the ledgers as one wave, each shard takes its part of it in one round, and the
 * answers are back for the gateways' next turn. So a call waits for one timer, and not for one in each tier.
 *
 * <p>A node keeps the beat only while it has a crowd. Use on its loop. journal/one-beat.md has the measurements.
 */
public final class Beat {
    /** A shorter one leaves no time for a round. */
    public static final Duration SHORTEST = Duration.ofMillis(5);

    /** By this part of a beat, nine in ten of its calls have reached the store. */
    private static final double PHASE_OF_ROUNDS = 0.42;

    /** Calls at once. Fewer would each be slowed by all that they wait, and save little. */
    private static final int CROWD = 8;

    private static final long KEPT_FOR_NANOS = Duration.ofMillis(100).toNanos();

    private final long lengthNanos;
    private final long phaseNanos;
    private boolean crowded;
    private long crowdedAt;
    private boolean awaited;
    private long awaitedAfter;

    /** @param length zero for a cluster that has none */
    public Beat(Duration length, Tier tier) {
        lengthNanos = length.toNanos();
        phaseNanos = tier == Tier.STORE ? (long) (PHASE_OF_ROUNDS * lengthNanos) : 0;
    }

    public static Beat none() {
        return new Beat(Duration.ZERO, Tier.GATEWAY);
    }

    /** Hears how many calls one turn or round has. */
    public void count(long calls, long now) {
        if (calls >= CROWD && lengthNanos > 0) {
            crowded = true;
            crowdedAt = now;
        }
    }

    public boolean isKept(long now) {
        return crowded && now - crowdedAt < KEPT_FOR_NANOS;
    }

    /** When it is next this node's turn, after that instant. Only if it {@link #isKept}. */
    public long nextAfter(long instant) {
        return instant + lengthNanos - Math.floorMod(instant - phaseNanos, lengthNanos);
    }

    /** Once this turn has ended, the loop looks at nothing until the beat that follows that instant. */
    public void awaitNextAfter(long instant) {
        awaited = true;
        awaitedAfter = instant;
    }

    /** For the loop, after each turn. It is not positive unless a beat is awaited. */
    long takeNanosToWait(long now) {
        boolean waits = awaited && isKept(now);
        awaited = false;
        return waits ? nextAfter(awaitedAfter) - now : 0;
    }
}
