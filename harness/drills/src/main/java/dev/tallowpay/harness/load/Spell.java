package dev.tallowpay.harness.load;

import java.time.Duration;
import org.HdrHistogram.Histogram;

/** One lane's share of a run, a trial or the preparation: the calls that are open, and a running tally. */
final class Spell {
    /** A fifth of this makes a run void. A generator so far behind seldom catches up, and may take minutes to end. */
    static final Duration HOPELESS_LAG = Duration.ofSeconds(5);

    final Lane lane;
    final boolean counted;

    /** Of calls planned within the span of interest. */
    final Histogram latencyMicros = new Histogram(3);

    /** Of all calls, and coarse, since it is read often. */
    final Histogram allLatencyMicros = new Histogram(2);

    /** Of attempts planned since that span began. */
    final Histogram lagMicros = new Histogram(2);

    long organic;
    long attempts;
    long answered;
    long organicInSpan;
    long openInSpan;
    long slowInSpan;
    long badInSpan;
    long open;

    private final long spanStart;
    private final long spanEnd;
    private boolean stopped;
    private boolean overrun;

    Spell(Lane lane, boolean counted, long spanStart, long spanEnd) {
        this.lane = lane;
        this.counted = counted;
        this.spanStart = spanStart;
        this.spanEnd = spanEnd;
    }

    /** Time zero of a run. */
    long zero() {
        return spanStart;
    }

    boolean stopped() {
        return stopped;
    }

    /** Whether it has stopped by itself, having fallen hopelessly behind. */
    boolean overrun() {
        return overrun;
    }

    /** No call begins or is retried from now on; attempts under way still get their answers. */
    void stop() {
        stopped = true;
        lane.stopPlaying();
        lane.timers.waiting(Call.class).stream()
                .filter(call -> call.spell.equals(this))
                .forEach(Call::giveUp);
        lane.timers.waiting(WaitingRoom.Bench.class).stream()
                .filter(bench -> bench.spell().equals(this))
                .forEach(bench -> bench.empty(Call::giveUp));
    }

    void began(Call call) {
        organic++;
        open++;
        if (inSpan(call)) {
            organicInSpan++;
            openInSpan++;
        }
    }

    void lagged(long plannedAt, long now) {
        // A warm-up may lag, as long as it does not keep the run from beginning.
        long lag = now - Math.max(plannedAt, spanStart);
        boolean hopeless = counted && lag > HOPELESS_LAG.toNanos();
        if (plannedAt >= spanStart || hopeless) {
            lagMicros.recordValue(Math.max(0, lag) / 1_000);
        }
        if (hopeless) {
            overrun = true;
            stopped = true;
        }
    }

    void answered(Call call, long attemptPlannedAt, long now) {
        answered++;
        long micros = Math.max(0, now - attemptPlannedAt) / 1_000;
        allLatencyMicros.recordValue(micros);
        if (inSpan(call)) {
            latencyMicros.recordValue(micros);
            slowInSpan += now - attemptPlannedAt > Trial.MOST_P99_MS * 1_000_000 ? 1 : 0;
        }
    }

    void ended(Call call) {
        open--;
        if (inSpan(call)) {
            openInSpan--;
            badInSpan += call.answer == null ? 1 : 0;
        }
    }

    private boolean inSpan(Call call) {
        return call.plannedAt >= spanStart && call.plannedAt < spanEnd;
    }
}
