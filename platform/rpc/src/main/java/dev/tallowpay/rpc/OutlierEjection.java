package dev.tallowpay.rpc;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Takes all of a route's calls from a peer that is a little worse for a long time. A {@link PeerScore} forgets a few failures in
 * a hundred between one and the next, and the waits of a machine that has its CPU half of the time.
 *
 * <p>Whether the peer is to blame shows only when another has its calls. If that one does no better, the peer gets them back.
 */
final class OutlierEjection {
    private static final long PERIOD_NANOS = Duration.ofMillis(300).toNanos();
    private static final int LEAST_CALLS = 8;

    /** So many poor periods are no hiccup. */
    private static final double STRIKES = 3;

    /** A period is poor if one call in so many lay unread for this long. */
    private static final int CALLS_PER_WAIT = 8;

    private static final long LONG_WAIT_NANOS = Duration.ofMillis(10).toNanos();

    /** The same for failures. */
    private static final double CALLS_PER_FAILURE = 100;

    private static final long BAN_NANOS = Duration.ofSeconds(2).toNanos();
    private static final int MOST_DOUBLINGS = 4;

    /** After trouble that was shared, no peer is banned for this long. */
    private static final long TRUCE_NANOS = Duration.ofSeconds(30).toNanos();

    /** One peer's conduct. */
    static final class Conduct {
        private long periodFrom;
        private int calls;
        private int waits;
        private int failures;
        private double slowStrikes;
        private double failureStrikes;
        private int doublings;

        /** Returns whether the peer has just used up its strikes. */
        private boolean count(boolean waited, boolean failed, long now) {
            periodFrom = calls++ == 0 ? now : periodFrom;
            waits += waited ? 1 : 0;
            failures += failed ? 1 : 0;
            if (calls < LEAST_CALLS || now - periodFrom < PERIOD_NANOS) {
                return false;
            }
            slowStrikes = waits * CALLS_PER_WAIT >= calls ? slowStrikes + 1 : 0;
            // A peer that fails most calls is left for its score.
            boolean some = failures * CALLS_PER_FAILURE >= calls && 2 * failures < calls;
            failureStrikes = Math.max(0, failureStrikes + (some ? 1 : -Math.min(1, calls / CALLS_PER_FAILURE)));
            calls = 0;
            waits = 0;
            failures = 0;
            doublings = slowStrikes + failureStrikes == 0 ? 0 : doublings;
            return slowStrikes >= STRIKES || failureStrikes >= STRIKES;
        }

        private void keepAtMost(double strikes) {
            slowStrikes = Math.min(slowStrikes, strikes);
            failureStrikes = Math.min(failureStrikes, strikes);
        }
    }

    /** The last to have been banned, until it has done well again. */
    private @Nullable Conduct banned;

    private long bannedUntil;
    private long truceUntil;

    OutlierEjection(long now) {
        bannedUntil = now;
        truceUntil = now;
    }

    boolean bans(Conduct peer, long now) {
        return peer.equals(banned) && now - bannedUntil < 0;
    }

    /** @param unreadNanos how long the call waited for the peer to read it */
    void record(Conduct peer, Reply reply, long unreadNanos, long now) {
        if (bans(peer, now) || !peer.count(unreadNanos > LONG_WAIT_NANOS, isFailure(reply), now)) {
            return;
        }
        if (now - truceUntil < 0) {
            peer.keepAtMost(0);
        } else if (banned != null && !banned.equals(peer) && now - bannedUntil < BAN_NANOS) {
            banned.keepAtMost(0);
            peer.keepAtMost(0);
            banned = null;
            truceUntil = now + TRUCE_NANOS;
        } else {
            // When it has its calls back, one poor period is enough.
            peer.keepAtMost(STRIKES - 1);
            banned = peer;
            bannedUntil = now + (BAN_NANOS << peer.doublings);
            peer.doublings = Math.min(peer.doublings + 1, MOST_DOUBLINGS);
        }
    }

    /** Refusals for load say how full the path is, and timeouts how hurried the caller. */
    private static boolean isFailure(Reply reply) {
        return switch (reply) {
            case Reply.Answer _ -> false;
            case Reply.Refused(Cause cause) -> cause == Cause.UNAVAILABLE;
            case Reply.Unknown(Cause cause) -> cause == Cause.UNAVAILABLE;
        };
    }
}
