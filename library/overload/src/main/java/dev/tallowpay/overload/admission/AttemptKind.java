package dev.tallowpay.overload.admission;

import java.time.Duration;

/** What is made of an arrival. All but {@link #FIRST} are owed. */
public enum AttemptKind {
    /** Nothing suggests that it has been sent before. */
    FIRST(0),
    /** A first attempt that lay unread for so long that its own second is over. */
    LATE(250),
    /** It says that it is a retry, but no server has refused it: its connection was lost. */
    RESENT(500),
    /** A retry that comes when it was told. */
    BOOKED(1_000),
    /** Any other retry. */
    UNBOOKED(50);

    /** The waits are for a deadline of 2 s or more, and shrink with a shorter one. */
    private static final double USUAL_DEADLINE_NANOS = 2e9;

    private final long longestWaitNanos;

    AttemptKind(int longestWaitMillis) {
        this.longestWaitNanos = Duration.ofMillis(longestWaitMillis).toNanos();
    }

    /** It joins the line for the spare only while that is shorter. So those with a longer wait are served first. */
    long longestWaitNanos(long remainingNanos) {
        return (long) (longestWaitNanos * Math.min(1, remainingNanos / USUAL_DEADLINE_NANOS));
    }

    /** Whether no server has seen the request before, as far as is known. */
    boolean unseen() {
        return this == FIRST || this == LATE;
    }
}
