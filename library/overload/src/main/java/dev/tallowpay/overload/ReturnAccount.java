package dev.tallowpay.overload;

import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Everything that will come back from one kind of caller, booked or not. A slot cannot be taken back, so the book is
 * filled for the traffic that is usual, and only as far as the returns that no book holds leave room. Not thread-safe.
 */
final class ReturnAccount {
    /** First attempts a second that are assumed at least, so that a lone caller gets slots. */
    private static final double QUIET_FLOOR = 4;

    private static final double BUSY_FLOOR = 0.05;

    private final Clock clock;
    private final UsualRate usual = new UsualRate();
    private final RateMeter firsts;
    private final RateMeter unbooked;
    private @Nullable AppointmentBook book;

    ReturnAccount(Clock clock) {
        this.clock = clock;
        firsts = new RateMeter(clock.nanos());
        unbooked = new RateMeter(clock.nanos());
    }

    /** Counts a first attempt, of which {@code ownPart} is this server's usual traffic. */
    void firstAttempt(double ownPart) {
        long now = clock.nanos();
        usual.record(now, ownPart);
        firsts.record(now);
    }

    /** Counts a caller whose book was lost with a server, or who came back without asking. More will follow at that rate. */
    void unbookedReturn() {
        unbooked.record(clock.nanos());
    }

    /** A quiet edge is no danger to anybody, and a few unbooked returns must not shut its book. */
    OptionalLong book(long intention, double share, boolean quietEdge, long patienceNanos) {
        long now = clock.nanos();
        if (book == null) {
            book = new AppointmentBook(clock, new SplittableRandom(intention ^ now));
        }
        if (quietEdge) {
            return book.book(share * Math.max(QUIET_FLOOR, usual.perSecond(now)), patienceNanos);
        }
        // The book keeps the highest of all the rates that it is given, so chance must not make them too high.
        double returning = unbooked.perSecond(now) + 2 * Math.sqrt(unbooked.perSecond(now));
        double room = RetryBudget.MAX_SHARE - returning / Math.max(BUSY_FLOOR, firsts.perSecond(now));
        return book.book(Math.min(share, room) * Math.max(BUSY_FLOOR, usual.perSecond(now)), patienceNanos);
    }

    double usualPerSecond() {
        return usual.perSecond(clock.nanos());
    }

    void leftUnanswered() {
        usual.trouble();
    }

    long backlogNanos() {
        return book == null ? 0 : book.backlogNanos();
    }
}
