package dev.tallowpay.overload;

import java.time.Duration;

/**
 * The room that a server's books leave just now, for callers who met silence and so hold no slot. They ask before they
 * send, because a book that was filled before the silence cannot make way for them. It counts retries as they arrive,
 * whatever becomes of them. Not thread-safe.
 */
final class Vacancies {
    /** A caller who was told to come and has not by then has gone. */
    private static final long PROMISE_NANOS = Duration.ofSeconds(2).toNanos();

    private final Clock clock;
    private final RetryBudget arrivals;
    private final Trickle whenQuiet;
    private long promised;
    private long promisedAt;

    Vacancies(Clock clock) {
        this.clock = clock;
        arrivals = new RetryBudget(clock);
        whenQuiet = new Trickle(1, 4, clock.nanos());
    }

    void firstAttempt() {
        arrivals.fund(RetryBudget.MAX_SHARE);
    }

    /** Keeps a place for one caller, if there is room. */
    boolean promise() {
        long now = clock.nanos();
        if (!arrivals.admitWalkIn() && !whenQuiet.tryTake(now)) {
            return false;
        }
        promised = outstanding(now) + 1;
        promisedAt = now;
        return true;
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
