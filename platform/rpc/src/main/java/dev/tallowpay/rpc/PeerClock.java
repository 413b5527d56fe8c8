package dev.tallowpay.rpc;

import java.time.Duration;

/**
 * What one connection's time stamps tell about the peer's monotonic clock.
 *
 * <p>A stamp is always made before it is read, so {@code stamp - readAt} is never more than the true
 * offset between the clocks. The largest such difference is therefore a safe translation: a deadline
 * can reach the peer a little early, but never late. Pauses and queues only make poorer samples.
 * The way out bounds the offset from above. A sample beyond either bound shows that one of the clocks has stood still.
 *
 * <p>The same stamps measure queueing: whatever a frame took beyond the quickest recent one.
 */
final class PeerClock {
    /** NTP may slew a monotonic clock by 500 parts per million, and the two may go opposite ways. */
    private static final long DRIFT_DIVISOR = 1000;

    /**
     * What the peer's clock must show by now, unless it has stood still.
     *
     * @param madeAt the peer's stamp that this is counted from
     */
    record Estimate(long atLeast, long madeAt) {}

    private final Standstills own;
    private final RecentMinimum outward;
    private final RecentMinimum inward;
    private long offset;
    private long offsetAt;
    private long ceiling;
    private long ceilingAt;
    private long confirmedAt;
    private long inStepSince;
    private long latestOutward;
    private long latestInward;

    PeerClock(Standstills own, long sentAt, long peerStamp, long now) {
        this.own = own;
        ceiling = peerStamp - sentAt;
        ceilingAt = sentAt;
        confirmedAt = sentAt;
        inStepSince = now;
        offset = peerStamp - now;
        offsetAt = now;
        outward = new RecentMinimum(peerStamp - sentAt, now);
        latestInward = now - peerStamp;
        inward = new RecentMinimum(latestInward, now);
    }

    /** Learns from one round trip, and returns how long the reply waited on its way back. */
    long observe(long sentAt, long peerReceivedAt, long peerSentAt, long now) {
        boolean gained = checkOwnClock(peerSentAt, now);
        if (gained || peerReceivedAt - sentAt - ceilingAt(sentAt) < 0) {
            ceiling = peerReceivedAt - sentAt;
            ceilingAt = sentAt;
        }
        confirmedAt = sentAt - confirmedAt > 0 ? sentAt : confirmedAt;
        boolean disproved = offsetAt(now) - (peerReceivedAt - sentAt) > 0;
        if (disproved || peerSentAt - now - offsetAt(now) > 0) {
            offset = peerSentAt - now;
            offsetAt = now;
        }
        latestOutward = peerReceivedAt - sentAt;
        outward.add(latestOutward, now);
        latestInward = now - peerSentAt;
        inward.add(latestInward, now);
        return latestInward - inward.value();
    }

    /** How long the request of the last round trip waited on its way there. */
    long waitedOutward() {
        return latestOutward - outward.value();
    }

    /** Returns whether the stamp is later than any that the peer could have made by now, had both clocks run. */
    boolean checkOwnClock(long peerStamp, long now) {
        boolean gained = peerStamp - now - ceilingAt(now) > Standstills.LEAST_NANOS;
        if (gained) {
            inStepSince = now;
            own.provedSince(ceilingAt);
        }
        return gained;
    }

    Estimate estimate(long now) {
        return new Estimate(noLaterThan(now), offsetAt + offset);
    }

    /** When the latest round trip began. What the peer's clock has done since then is not known. */
    long confirmedAt() {
        return confirmedAt;
    }

    /** From this instant to the latest round trip, the peer's clock has not gained on ours. */
    long inStepSince() {
        return inStepSince;
    }

    /** An instant on the peer's clock that is not after the given one on ours. */
    long noLaterThan(long instant) {
        return instant + offsetAt(instant);
    }

    /** When, on its clock, the peer must reply to be read here at the given instant, going by its latest reply. */
    long replyBy(long instant) {
        return instant - latestInward;
    }

    /** When, on its clock, the peer would read a frame sent now if nothing were queued. */
    long dueAt(long now) {
        return now + outward.value();
    }

    private long offsetAt(long instant) {
        return offset - Math.abs(instant - offsetAt) / DRIFT_DIVISOR;
    }

    private long ceilingAt(long instant) {
        return ceiling + Math.abs(instant - ceilingAt) / DRIFT_DIVISOR;
    }

    /**
     * The least value of the last two periods, so that a busy link which gets slower is learned within a second.
     * A period lasts until it has a few samples: one alone may have been late, and make all that follow look early.
     */
    private static final class RecentMinimum {
        private static final long PERIOD_NANOS = Duration.ofMillis(400).toNanos();

        private static final int PERIOD_SAMPLES = 8;

        private int samples;
        private long previous;
        private long current;
        private long periodStart;

        RecentMinimum(long first, long now) {
            previous = first;
            current = first;
            periodStart = now;
        }

        void add(long sample, long now) {
            if (now - periodStart > PERIOD_NANOS && samples >= PERIOD_SAMPLES) {
                samples = 0;
                previous = current;
                current = sample;
                periodStart = now;
            }
            samples = Math.min(PERIOD_SAMPLES, samples + 1);
            current = Math.min(current, sample);
        }

        long value() {
            return Math.min(previous, current);
        }
    }
}
