package dev.tallowpay.policies.record;

import dev.tallowpay.overload.Clock;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * The harness's timeline: nanoseconds since the Unix epoch, as one machine's wall clock saw it at one
 * moment, and from then on advanced by CLOCK_MONOTONIC alone. Every process of that machine is handed the
 * same offset, so they agree exactly, whatever a fault does to their wall clocks later. An agreed start
 * time is the same number on every machine, give or take the error of their wall clocks when anchored.
 *
 * @param offsetNanos what to add to {@link System#nanoTime}
 * @param machine this machine's position in the run, from 0
 */
public record HarnessClock(long offsetNanos, int machine) implements Clock {
    /** Call once for each machine and run, before any node starts. */
    public static HarnessClock anchor(int machine) {
        return new HarnessClock(nanosAt(Instant.now()) - System.nanoTime(), machine);
    }

    /** Where an agreed wall-clock time lies on the timeline. */
    public static long nanosAt(Instant instant) {
        return ChronoUnit.NANOS.between(Instant.EPOCH, instant);
    }

    @Override
    public long nanos() {
        return fromMonotonic(System.nanoTime());
    }

    public long fromMonotonic(long nanoTime) {
        return nanoTime + offsetNanos;
    }

    public long toMonotonic(long harnessNanos) {
        return harnessNanos - offsetNanos;
    }
}
