package dev.tallowpay.rpc;

import dev.tallowpay.overload.Clock;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

/**
 * Notices time that even the {@link ElapsedClock} has left out, as when a virtual machine was paused without its knowledge
 * and its wall clock is then put right. Any step forward looks the same, so this may only be used to distrust what is known.
 */
final class Suspensions {
    private static final long LEAST_NANOS = Duration.ofSeconds(1).toNanos();

    private final Clock clock;
    private final InstantSource wall;
    private long lead;
    private long lookedInMillis = Long.MIN_VALUE;
    private boolean any;
    private long noticedAt;

    Suspensions(Clock clock, InstantSource wall) {
        this.clock = clock;
        this.wall = wall;
        this.lead = wallsLead(clock.nanos());
    }

    /** A wall clock that still shows the same millisecond has not been put forward. */
    boolean anySince(long instant) {
        long millis = wall.millis();
        if (millis != lookedInMillis) {
            lookedInMillis = millis;
            look();
        }
        return any && noticedAt - instant >= 0;
    }

    private void look() {
        long now = clock.nanos();
        long gained = wallsLead(now) - lead;
        if (gained > LEAST_NANOS) {
            any = true;
            noticedAt = now;
        }
        if (gained > LEAST_NANOS || gained < 0) {
            lead += gained;
        }
    }

    private long wallsLead(long now) {
        return TimeUnit.MILLISECONDS.toNanos(wall.millis()) - now;
    }
}
