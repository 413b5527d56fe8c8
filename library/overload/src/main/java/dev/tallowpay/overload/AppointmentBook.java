package dev.tallowpay.overload;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Gives refused callers times to return, each the earliest at which the retry budget has room. However many are refused
 * together, they come back as a trickle. It counts the slots in each page of a calendar, so that pages which were filled
 * at a low rate take more when the rate has risen. Thread-safe.
 */
public final class AppointmentBook {
    /** No slot is given further ahead than this. */
    public static final Duration HORIZON = Duration.ofMinutes(2);

    /** How exactly a caller obeys its hint. */
    public enum Precision {
        MILLISECONDS,

        /**
         * It reads only {@code Retry-After}. A hint that was rounded up would bring each second's callers back in one
         * bunch, so it gets a slot that is a whole number of seconds away.
         */
        SECONDS,

        /** The same, for a caller who came when told and is refused again. It has little patience left. */
        SECONDS_AGAIN
    }

    /** A caller is on time from {@link #NOTICE_NANOS} before its slot until this long after. */
    private static final long GRACE_NANOS = Duration.ofSeconds(3).toNanos();

    private static final long NOTICE_NANOS = Duration.ofMillis(100).toNanos();
    private static final long PAGE_NANOS = Duration.ofMillis(100).toNanos();
    private static final int PAGES = (int) (HORIZON.toNanos() / PAGE_NANOS);

    /** The rest of each page is kept for callers who cannot wait for a later one, such as those refused a second time. */
    private static final double OPEN_PART = 0.92;

    /** A slot this near the end of a caller's patience leaves no time for another, should a hiccup take it. */
    private static final long SECOND_CHANCE_PAGES = Duration.ofSeconds(2).toNanos() / PAGE_NANOS;

    /** Its multiples spread evenly over [0, 1), however many of them are taken. */
    private static final double GOLDEN_RATIO = 0.6180339887498949;

    private final Clock clock;
    private final long openedAt;

    /** One fault opens many books at once. This keeps their slots apart. */
    private final double phase;

    /** A ring, from {@link #firstPage} on. */
    private final int[] slots = new int[PAGES];

    private final Search open = new Search(OPEN_PART);
    private final Search kept = new Search(1);
    private long firstPage;
    private long lastBookedPage;

    public AppointmentBook(Clock clock, RandomGenerator random) {
        this.clock = clock;
        this.openedAt = clock.nanos();
        this.phase = random.nextDouble();
    }

    /**
     * Books a free slot and returns the wait for it. A caller who cannot wait for any gets nothing, and leaves them to
     * those who can.
     */
    public OptionalLong book(double slotsPerSecond, long patienceNanos) {
        return book(slotsPerSecond, patienceNanos, Precision.MILLISECONDS);
    }

    public synchronized OptionalLong book(double slotsPerSecond, long patienceNanos, Precision precision) {
        long now = clock.nanos() - openedAt;
        turnTo((now + NOTICE_NANOS) / PAGE_NANOS + 1);
        long endPage = (now + Math.min(patienceNanos, HORIZON.toNanos()) - RetryPlan.LAST_CALL_NANOS) / PAGE_NANOS;
        double perPage = slotsPerSecond * PAGE_NANOS / 1e9;
        // With under a slot to a page, no rounding can make a bunch.
        if (precision != Precision.MILLISECONDS && perPage >= 1) {
            return bookWholeSeconds(
                    now / PAGE_NANOS, precision == Precision.SECONDS ? OPEN_PART * perPage : perPage, endPage);
        }
        Search search = open.findsRoom(perPage, endPage - SECOND_CHANCE_PAGES) ? open : kept;
        if (!search.findsRoom(perPage, endPage)) {
            return OptionalLong.empty();
        }
        double place = scatter(search.page + take(search.page));
        return OptionalLong.of(search.page * PAGE_NANOS + (long) (place * PAGE_NANOS) - now);
    }

    private OptionalLong bookWholeSeconds(long presentPage, double perPage, long endPage) {
        long stride = TimeUnit.SECONDS.toNanos(1) / PAGE_NANOS;
        for (long page = presentPage + stride; page < endPage; page += stride) {
            if (hasRoom(page, perPage)) {
                take(page);
                return OptionalLong.of((page - presentPage) * PAGE_NANOS);
            }
        }
        return OptionalLong.empty();
    }

    /** Whether a caller is on time whose slot is so far ahead. */
    static boolean isDue(long slotInNanos) {
        return slotInNanos <= NOTICE_NANOS && slotInNanos >= -GRACE_NANOS;
    }

    /** Whether it is no later than a hint in whole seconds explains. */
    static boolean isPunctual(long slotInNanos) {
        return isDue(slotInNanos) && slotInNanos >= -TimeUnit.SECONDS.toNanos(1) - NOTICE_NANOS;
    }

    /** Room for a third of a slot is a slot on every third page. */
    private boolean hasRoom(long page, double perPage) {
        return slots[(int) (page % PAGES)] + scatter(page) < perPage;
    }

    private int take(long page) {
        lastBookedPage = Math.max(lastBookedPage, page);
        return slots[(int) (page % PAGES)]++;
    }

    /** How far ahead the book has slots. */
    public synchronized long backlogNanos() {
        return Math.max(0, lastBookedPage * PAGE_NANOS - (clock.nanos() - openedAt));
    }

    private void turnTo(long page) {
        if (page > firstPage) {
            for (long past = Math.max(firstPage, page - PAGES); past < page; past++) {
                slots[(int) (past % PAGES)] = 0;
            }
            firstPage = page;
            open.page = page;
            kept.page = page;
        }
    }

    private double scatter(long index) {
        double point = phase + index * GOLDEN_RATIO;
        return point - Math.floor(point);
    }

    /** Looks for room within a part of each page. It goes on where it stopped, until the calendar turns. */
    private final class Search {
        private final double part;
        private long page;

        Search(double part) {
            this.part = part;
        }

        boolean findsRoom(double perPage, long endPage) {
            for (; page < endPage; page++) {
                if (hasRoom(page, part * perPage)) {
                    return true;
                }
            }
            return false;
        }
    }
}
