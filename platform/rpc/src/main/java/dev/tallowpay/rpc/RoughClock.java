package dev.tallowpay.rpc;

import dev.tallowpay.overload.Clock;

/** Shares one reading of a clock among the next few uses. It is never ahead of that clock, and never runs backwards. */
final class RoughClock implements Clock {
    /** About eight calls' worth, so this is also how many calls a pause of the process can leave with an old time. */
    private static final int USES = 32;

    private final Clock exact;
    private long reading;
    private int usesLeft;
    private long lastWallMillis;

    RoughClock(Clock exact) {
        this.exact = exact;
    }

    @Override
    public long nanos() {
        if (usesLeft == 0) {
            reading = exact.nanos();
            usesLeft = USES;
        }
        usesLeft--;
        return reading;
    }

    /**
     * Gives no time from before the wall clock's last tick. A pause or a suspension of a millisecond shows on that clock, so one
     * reading of it does for the two that the exact clock takes.
     */
    long nanosWithin(long wallMillis) {
        if (wallMillis != lastWallMillis) {
            lastWallMillis = wallMillis;
            expire();
        }
        return nanos();
    }

    /** No later use gets a time from before now. */
    void expire() {
        usesLeft = 0;
    }
}
