package dev.tallowpay.gateway.http;

import java.util.concurrent.TimeUnit;

/**
 * Dates the requests that a full receive window may have kept in their caller's socket while we were behind. They seem new
 * when they come, but their deadlines have been running. The caller's reply to a PING queues behind them.
 *
 * <p>A PING's round trip is no sign that we are late, so this dates deadlines and nothing else.
 */
final class HeldBack {
    /** Half of Linux's initial receive window: less waiting input than this cannot have closed it. */
    static final int MAY_FILL_WINDOW_BYTES = 32 * 1024;

    /** A shorter wait is lost in the time that is kept back for the answer. */
    private static final long LEAST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final Runnable ping;
    private boolean asking;
    private boolean filledAgain;
    private long sentAfter;
    private long askedAt;

    HeldBack(Runnable ping) {
        this.ping = ping;
    }

    /** Call with all that one turn has read. */
    void read(int bytes, long arrivedAt, long now) {
        if (bytes >= MAY_FILL_WINDOW_BYTES && asking) {
            filledAgain = true;
        } else if (bytes >= MAY_FILL_WINDOW_BYTES && now - arrivedAt > LEAST_WAIT_NANOS) {
            sentAfter = arrivedAt;
            ask(now);
        }
    }

    void replied(long now) {
        sentAfter = askedAt;
        asking = false;
        if (filledAgain) {
            ask(now);
        }
    }

    private void ask(long now) {
        asking = true;
        filledAgain = false;
        askedAt = now;
        ping.run();
    }

    /** When a request that arrived then can have been sent. A wait longer than a pause is the business of {@link InputAge#pin}. */
    long sentAfter(long arrivedAt) {
        return asking ? arrivedAt - Math.clamp(arrivedAt - sentAfter, 0, Intake.PAUSE_NANOS) : arrivedAt;
    }
}
