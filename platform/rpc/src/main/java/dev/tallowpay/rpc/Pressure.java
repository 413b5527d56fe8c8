package dev.tallowpay.rpc;

import java.io.IOException;
import java.lang.System.Logger.Level;
import org.jspecify.annotations.Nullable;

/**
 * How short a loop is of CPU, from 0 to 1. Batching buys CPU with latency, so it follows this: while the loop and its
 * machine have CPU to spare, nothing waits. Batching in turn lowers it, and the two settle where there is just enough
 * slack. journal/batching.md has the measurements.
 */
final class Pressure {
    private static final System.Logger LOG = System.getLogger(Pressure.class.getName());
    private static final long PERIOD_NANOS = 100_000_000;

    /** The busy shares between which pressure rises from 0 to 1. */
    private record Ramp(double from, double to) {
        double at(double busy) {
            return Math.clamp((busy - from) / (to - from), 0, 1);
        }
    }

    private static final Ramp LOOP = new Ramp(0.75, 0.95);

    /** Lower, because threads queue for a core before all cores are busy. */
    private static final Ramp MACHINE = new Ramp(0.62, 0.78);

    /** Of the way to each new reading. It rises faster, since late batching costs capacity when that is needed. */
    private static final double RISE = 0.3;

    private static final double FALL = 0.15;

    interface Source {
        CpuTimes read(long now) throws IOException;
    }

    private final Source source;
    private @Nullable CpuTimes previous;
    private long sampledAt;
    private double level;
    private double ofMachine;

    Pressure(Source source, long now) {
        this.source = source;
        sample(now);
    }

    double level() {
        return level;
    }

    /** The same, however busy the loop itself is. */
    double ofMachine() {
        return ofMachine;
    }

    boolean due(long now) {
        return now - sampledAt >= PERIOD_NANOS;
    }

    /** The level only tunes batching, so it stays as it is while the process can open no file. */
    void sample(long now) {
        sampledAt = now;
        try {
            CpuTimes reading = source.read(now);
            if (previous != null) {
                update(previous, reading);
            }
            previous = reading;
        } catch (IOException e) {
            LOG.log(Level.DEBUG, "cannot read the use of the CPUs", e);
        }
    }

    private void update(CpuTimes last, CpuTimes now) {
        double elapsed = now.atNanos() - last.atNanos();
        double machine = MACHINE.at(1 - (now.idleNanos() - last.idleNanos()) / elapsed);
        level = towards(level, Math.max(LOOP.at((now.wantedNanos() - last.wantedNanos()) / elapsed), machine));
        ofMachine = towards(ofMachine, machine);
    }

    private static double towards(double level, double reading) {
        return level + (reading - level) * (reading > level ? RISE : FALL);
    }
}
