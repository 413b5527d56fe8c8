package dev.tallowpay.overload.admission;

import dev.tallowpay.overload.admission.Report.State;
import java.time.Duration;

/**
 * Decides when a server may leave out its reports, and when the others excuse that. It may only while the fleet's traffic is too
 * light for any silence to call for the ceiling.
 */
final class Idleness {
    /** Between the reports of an idle server. */
    static final long PERIOD_NANOS = Duration.ofSeconds(5).toNanos();

    /** The fleet's first attempts a second. The others excuse up to twice as many, since no two servers measure quite the same. */
    private static final double RATE = 5;

    /** A server's own demand stays in the others' sums, so it must first have faded to this. */
    private static final double FADED = 0.001;

    /** A server that has just started wants everybody's reports. */
    private static final long YOUNG_NANOS = Duration.ofSeconds(10).toNanos();

    /** In this time, idle servers hear that traffic has come, and are heard again. */
    private static final long WAKING_NANOS = Duration.ofSeconds(1).toNanos();

    /** A server says this often that it is idle before it falls quiet, in case a report is lost. */
    private static final int NOTICES = 3;

    private boolean wanted;
    private long idleTicks;
    private long lightAt;

    Idleness(long now) {
        lightAt = now;
    }

    void heard(Report report) {
        wanted = wanted || report.uptimeNanos < YOUNG_NANOS || report.total(Stat.BASELINE) >= RATE;
    }

    /**
     * Marks this server's finished report as idle, if it is.
     *
     * @param rate the fleet's usual or present first attempts a second, whichever are more
     * @param whole whether every server has its usual callers
     */
    void tick(Report own, double rate, boolean whole, long now) {
        heard(own);
        lightAt = rate < 2 * RATE ? now : lightAt;
        boolean idle = !wanted
                && whole
                && rate < RATE
                && own.state == State.SERVING
                && own.total(Stat.DEMAND) < FADED
                && !own.hasNews();
        own.state = idle ? State.IDLE : own.state;
        idleTicks = idle ? idleTicks + 1 : 0;
        wanted = false;
    }

    /** Whether a server whose last report came then is idle too, and has left out none that was due. */
    boolean isShared(Report last, long heardAt, long now) {
        return last.state == State.IDLE && now - heardAt < PERIOD_NANOS + PERIOD_NANOS / 2;
    }

    /** In place of a tick that would have found the traffic as light as the last did. */
    void skipTick(long now) {
        lightAt = now;
    }

    boolean mayOmitReport() {
        return idleTicks > NOTICES;
    }

    /** Whether a server whose last report came then may still be taken to be well. */
    boolean excuses(Report last, long heardAt, long now) {
        return last.state == State.IDLE && now - heardAt < 3 * PERIOD_NANOS && now - lightAt < WAKING_NANOS;
    }
}
