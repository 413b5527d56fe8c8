package dev.tallowpay.harness.load;

import dev.tallowpay.harness.history.LoadLog.Lag;
import dev.tallowpay.harness.load.Source.Span;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.HdrHistogram.Histogram;

/** A run or a trial: one {@link Spell} on every lane. */
final class Session {
    static final long POLL_MILLIS = 20;

    private final Lanes lanes;
    private final List<Spell> spells;

    Session(Lanes lanes, boolean counted, long spanStart, long spanEnd) throws IOException, InterruptedException {
        this.lanes = lanes;
        spells = lanes.each(lane -> new Spell(lane, counted, spanStart, spanEnd));
    }

    /** Plays a stream on every lane that has devices of its population; {@code take} picks the random numbers. */
    void play(int stream, Arrivals arrivals, Span span, int take) throws IOException, InterruptedException {
        lanes.each(lane -> {
            SplittableRandom random = lane.seeded((long) take << 8 | stream);
            Callers callers = new Callers(spells.get(lane.index), stream, random.split());
            if (callers.crowd.size > 0) {
                lane.play(Source.of(arrivals, callers, span, random));
            }
            return lane;
        });
    }

    long sum(ToLongFunction<Spell> count) throws IOException, InterruptedException {
        return lanes.sum(lane -> count.applyAsLong(spells.get(lane.index)));
    }

    Histogram merged(Function<Spell, Histogram> values) throws IOException, InterruptedException {
        Histogram all = new Histogram(3);
        lanes.each(lane -> values.apply(spells.get(lane.index)).copy()).forEach(all::add);
        return all;
    }

    Progress progress() throws IOException, InterruptedException {
        return new Progress(
                sum(spell -> spell.organic),
                sum(spell -> spell.attempts),
                sum(spell -> spell.answered),
                merged(spell -> spell.allLatencyMicros));
    }

    /** Whether a lane, or a process that holds its sockets, has fallen hopelessly behind. */
    boolean overrun(boolean warm) throws IOException, InterruptedException {
        long mostMicros = Spell.HOPELESS_LAG.toNanos() / 1_000;
        return lanes.each(lane -> spells.get(lane.index).overrun()
                        || (warm && lane.switchboard.lagMicros().getMaxValue() > mostMicros))
                .contains(true);
    }

    Lag lag() throws IOException, InterruptedException {
        return lagOf(merged(spell -> spell.lagMicros));
    }

    static Lag lagOf(Histogram micros) {
        return new Lag(micros.getValueAtPercentile(99) / 1e3, micros.getMaxValue() / 1e3);
    }

    void stop() throws IOException, InterruptedException {
        lanes.each(lane -> {
            spells.get(lane.index).stop();
            return lane;
        });
    }

    /** Waits for the attempts under way, each of which has a timeout. */
    void drain() throws IOException, InterruptedException {
        while (sum(spell -> spell.open) > 0) {
            Thread.sleep(POLL_MILLIS);
        }
    }
}
