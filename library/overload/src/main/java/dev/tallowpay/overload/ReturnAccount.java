package dev.tallowpay.overload;

import java.util.Arrays;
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

    /** Shards with fewer first attempts a second share one book, or chance would overfill some and leave others empty. */
    private static final double LEAST_SHARD_RATE = 5;

    /** In a stall of all shards, chance overfills some small books. They borrow from the next so many. */
    private static final int LENDERS = 4;

    private final Clock clock;
    private final UsualRate usual = new UsualRate();
    private final RateMeter firsts;
    private final RateMeter unbooked;

    /** One for each shard, so that a shard's backlog returns at that shard's pace; and first, the shared one. */
    private @Nullable AppointmentBook[] books;

    private volatile long bookedUntil;

    ReturnAccount(Clock clock, int shards) {
        bookedUntil = clock.nanos();
        books = new AppointmentBook[shards + 1];
        this.clock = clock;
        firsts = new RateMeter(clock.nanos());
        unbooked = new RateMeter(clock.nanos());
    }

    void growTo(int shards) {
        books = Arrays.copyOf(books, shards + 1);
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
    OptionalLong book(
            long intention,
            int shard,
            double share,
            boolean quietEdge,
            long patienceNanos,
            AppointmentBook.Precision precision) {
        long now = clock.nanos();
        int shards = books.length - 1;
        double usualRate = usual.perSecond(now);
        boolean shared = shards == 1 || usualRate < LEAST_SHARD_RATE * shards;
        int index = shared ? 0 : shard + 1;
        AppointmentBook book = books[index];
        if (book == null) {
            book = new AppointmentBook(clock, new SplittableRandom(intention ^ now));
            books[index] = book;
        }
        double slotsPerSecond = quietEdge
                ? share * Math.max(QUIET_FLOOR, usualRate)
                : Math.min(share, shareLeftByUnbooked(now)) * Math.max(BUSY_FLOOR, usualRate);
        double bookPerSecond = slotsPerSecond / (shared ? 1 : shards);
        OptionalLong wait = book.book(bookPerSecond, patienceNanos, precision);
        for (int step = 1; wait.isEmpty() && !shared && step <= Math.min(LENDERS, shards - 1); step++) {
            AppointmentBook lender = books[(shard + step) % shards + 1];
            // One with few slots taken is of a shard that was well, and would send this one's callers back too fast.
            if (lender != null && lender.backlogNanos() > book.backlogNanos() / 2) {
                wait = lender.book(bookPerSecond, patienceNanos, precision);
            }
        }
        if (wait.isPresent() && now + wait.getAsLong() - bookedUntil > 0) {
            bookedUntil = now + wait.getAsLong();
        }
        return wait;
    }

    /** A book keeps the highest of all the rates that it is given, so chance must not make them too high. */
    private double shareLeftByUnbooked(long now) {
        double returning = unbooked.perSecond(now);
        return RetryBudget.MAX_SHARE
                - (returning + 2 * Math.sqrt(returning)) / Math.max(BUSY_FLOOR, firsts.perSecond(now));
    }

    double usualPerSecond() {
        return usual.perSecond(clock.nanos());
    }

    void leftUnanswered() {
        usual.trouble();
    }

    long backlogNanos() {
        return Math.max(0, bookedUntil - clock.nanos());
    }
}
