package dev.tallowpay.overload;

import java.time.Duration;

/** Notices the gaps in one server's traffic that are neither chance nor its callers' habit. Not thread-safe. */
final class SilenceWatch {
    /** A server's own pause loses no request, unless it is long enough for callers to go elsewhere. */
    static final long PAUSE_NANOS = Duration.ofMillis(500).toNanos();

    /** A shorter delay cannot by itself fill the room that the bound leaves. */
    private static final long SILENCE_NANOS = Duration.ofMillis(150).toNanos();

    /** Traffic is steady once it has gone this long without a gap. */
    private static final long STEADY_NANOS = Duration.ofSeconds(3).toNanos();

    /** Gaps that have kept coming for this long are a habit, such as that of a batch job. */
    private static final long HABIT_NANOS = Duration.ofSeconds(20).toNanos();

    /** Below this rate, or with fewer requests missing, a gap may be chance. */
    private static final double LEAST_RATE = 40;

    private static final double LEAST_MISSING = 20;

    /** A sign of life from the callers' link is good for this long, by when a watch of the link will have seen the next. */
    private static final long ALIVE_NANOS = PAUSE_NANOS + SILENCE_NANOS / 2;

    private final RecentMix mix = new RecentMix();
    private long aliveAt;
    private final UsualRate usual = new UsualRate();
    private long lastReadAt;
    private long gapEndedAt;
    private long steadyAt;
    private long pauseEndedAt;
    private boolean resumed;

    SilenceWatch(long now) {
        lastReadAt = now;
        aliveAt = now;
        gapEndedAt = now;
        pauseEndedAt = now;
        steadyAt = now - HABIT_NANOS;
    }

    /**
     * Counts a request.
     *
     * @param arrivedAt the earliest that it could have come
     * @return the length of the silence that it ends; usually 0
     */
    long arrived(long arrivedAt, long now) {
        long gap = now - lastReadAt;
        long silence = 0;
        if (resumed) {
            resumed = false;
            silence = gap;
            steadyAt = now;
        } else if ((arrivedAt - lastReadAt > SILENCE_NANOS || gap > PAUSE_NANOS)
                && perSecond() * gap / 1e9 >= LEAST_MISSING) {
            silence = watching() && !callersPaused(arrivedAt) ? gap : 0;
            gapEndedAt = now;
        } else if (now - gapEndedAt >= STEADY_NANOS) {
            steadyAt = now;
        }
        pauseEndedAt = gap > PAUSE_NANOS ? now : pauseEndedAt;
        lastReadAt = now;
        usual.record(now, 1);
        return silence;
    }

    /** Call it after {@link #arrived}, and after acting on a silence. */
    void sentBy(long caller, int kind) {
        mix.add(caller, kind);
    }

    /** The callers' link is known to have worked at that moment. */
    void linkAlive(long at) {
        aliveAt = at - aliveAt > 0 ? at : aliveAt;
    }

    /** Whether this server was listening through the gap, and its callers were few or could be reached. That is no fault. */
    private boolean callersPaused(long arrivedAt) {
        boolean reached = aliveAt - lastReadAt > 0 && arrivedAt - aliveAt >= 0 && arrivedAt - aliveAt < ALIVE_NANOS;
        return arrivedAt - lastReadAt > SILENCE_NANOS && (reached || !mix.isCrowd());
    }

    /** Whether requests from a crowd have been coming without a gap for so long. */
    boolean unbrokenFor(long nanos, long now) {
        return mix.isCrowd() && now - lastReadAt <= SILENCE_NANOS && now - gapEndedAt > nanos;
    }

    /** See {@link RecentMix#kinds}. */
    long kinds() {
        return mix.kinds();
    }

    /** For a new process: its first request ends a silence that began this long ago. */
    void resume(long gapNanos) {
        resumed = true;
        lastReadAt -= gapNanos;
    }

    /** Whether the next request is the first of a new process. */
    boolean resumed() {
        return resumed;
    }

    /** Whether a gap would now be taken for a silence. */
    boolean watching() {
        return perSecond() >= LEAST_RATE && lastReadAt - steadyAt < HABIT_NANOS;
    }

    boolean silent(long now) {
        return now - lastReadAt > PAUSE_NANOS;
    }

    /** Whether steady traffic has stopped. A burst that is over is none, however large. */
    boolean stopped(long now) {
        return silent(now) && watching() && lastReadAt - pauseEndedAt >= STEADY_NANOS;
    }

    private double perSecond() {
        return usual.perSecond(lastReadAt);
    }
}
