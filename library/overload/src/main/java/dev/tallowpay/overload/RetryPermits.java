package dev.tallowpay.overload;

import java.time.Duration;

/**
 * The room that a server's books leave just now, for callers who met silence and so hold no slot. They ask before they
 * send, because a book that was filled before the silence cannot make way for them. It counts retries as they arrive,
 * whatever becomes of them. Not thread-safe.
 */
final class RetryPermits {
    /** A caller who was told to come and has not by then has gone. */
    private static final long PROMISE_NANOS = Duration.ofSeconds(2).toNanos();

    /** With the budget's margin this is a little over what a full book takes. */
    private static final double SHARE = 0.162;

    /** An address that keeps asking is always first in line, so for each place that it takes, others may borrow these. */
    private static final int LOANS = 8;

    /** Of all servers together, for the calls that one leaves behind. They fit in the slack beside a full book. */
    private static final double ADVANCES = 24;

    /** Advances are earned back slowly, so that servers which leave in turn cannot add much to one window. */
    private static final double ADVANCE_SECONDS = 10;

    private final Clock clock;
    private final RetryBudget arrivals;
    private final Trickle whenQuiet;
    private final Trickle advances;
    private final Witnesses sources = new Witnesses();
    private int loans;
    private long promised;
    private long promisedAt;

    /** @param servers how many servers share the allowance of a quiet edge */
    RetryPermits(Clock clock, int servers) {
        this.clock = clock;
        arrivals = new RetryBudget(clock, servers);
        whenQuiet = new Trickle(1.0 / servers, Math.max(1, 4.0 / servers), clock.nanos());
        double ownAdvances = ADVANCES / Math.max(1, servers - 1);
        advances = new Trickle(ownAdvances / ADVANCE_SECONDS, ownAdvances, clock.nanos());
    }

    /** Counts a first attempt which earns a part of the usual room. */
    void firstAttempt(double part) {
        arrivals.fund(part * SHARE);
    }

    /** Keeps a place for one caller, if there is room. */
    boolean promise(long source) {
        long now = clock.nanos();
        boolean insistent = !sources.believes(source, now);
        boolean room = arrivals.reserve() || (!insistent && borrow());
        if (!room && !whenQuiet.tryTake(now)) {
            return false;
        }
        loans = insistent ? LOANS : loans;
        keepPlace(now);
        return true;
    }

    private boolean borrow() {
        if (loans == 0) {
            return false;
        }
        loans--;
        return arrivals.admitBooked();
    }

    /**
     * Lends a place to a caller whose server has just left. Such callers are few but come together, and they may be the
     * very ones whose next first attempts would earn the room.
     */
    boolean advance() {
        long now = clock.nanos();
        return advances.has(now, 0) && arrivals.admitBooked() && advances.tryTake(now);
    }

    /** The same, for one who asks before it comes. */
    boolean promiseAdvance() {
        boolean room = advance();
        if (room) {
            keepPlace(clock.nanos());
        }
        return room;
    }

    private void keepPlace(long now) {
        promised = outstanding(now) + 1;
        promisedAt = now;
    }

    /** Lets a retry without a ticket take a place that was kept, if there is one. Places are not personal. */
    boolean claim() {
        promised = outstanding(clock.nanos());
        if (promised == 0) {
            return false;
        }
        promised--;
        return true;
    }

    /** Counts any other retry. */
    void retryUnasked() {
        arrivals.admitBooked();
    }

    private long outstanding(long now) {
        return now - promisedAt > PROMISE_NANOS ? 0 : promised;
    }
}
