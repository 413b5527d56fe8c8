package dev.tallowpay.overload;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * The intentions that were lately left without an answer, each with the slot that it was given, if any. This is how a
 * retry is recognised, and found to be on time, whatever its headers say.
 *
 * <p>It keeps well-mixed 64-bit hashes in fixed memory, until 90 s after their slot or refusal. When full it forgets the
 * oldest. The hash 0 stands for a request that has no identity, and is never kept. Not thread-safe.
 */
public final class RefusedKeys {
    /** Hears of one intention. */
    @FunctionalInterface
    public interface Listener {
        /**
         * It was refused, here or elsewhere.
         *
         * @param booked whether it holds a slot
         * @param atNanos the slot, or else the refusal, counted from now
         */
        void refused(long intention, boolean booked, long atNanos);
    }

    /** Callers are taken to have given up by then. */
    private static final long LIFETIME_MILLIS = Duration.ofSeconds(90).toMillis();

    /** No slot is further off. */
    private static final long HORIZON_MILLIS = Duration.ofMinutes(2).toMillis();

    private static final int WAYS = 4;
    private static final int TIME_BITS = 27;
    private static final long BOOKED = 1L << TIME_BITS;
    private static final long FINGERPRINT = -2 * BOOKED;

    private final Clock clock;
    private final Listener others;

    /** Each entry is the top of a hash, {@link #BOOKED} and a time in milliseconds; zero is empty. */
    private final long[] entries;

    /** A bit for each bucket, clear if it holds nothing that counts. These are far more often in a cache than the entries. */
    private final long[] occupied;

    /** The same for each word of those. A server's other work pushes even them out, but not these few lines. */
    private final long[] anyOccupied;

    /** For a server that stands alone. */
    public RefusedKeys(int capacity, Clock clock) {
        this(capacity, clock, (intention, booked, atNanos) -> {});
    }

    /**
     * @param capacity a power of two; each entry takes eight bytes
     * @param others hears what other servers must {@link #learn}
     */
    public RefusedKeys(int capacity, Clock clock, Listener others) {
        if (capacity < WAYS || Integer.bitCount(capacity) != 1) {
            throw new IllegalArgumentException("capacity must be a power of two, at least " + WAYS + ": " + capacity);
        }
        this.clock = clock;
        this.others = others;
        this.entries = new long[capacity];
        this.occupied = new long[capacity / WAYS / Long.SIZE + 1];
        this.anyOccupied = new long[occupied.length / Long.SIZE + 1];
    }

    /** Notes a refusal here, and the wait for its slot if it got one. */
    public void add(long intention, OptionalLong slot) {
        boolean news = slot.isPresent() || !contains(intention);
        put(intention, slot.isPresent() ? BOOKED : 0, slot.orElse(0));
        if (news) {
            others.refused(intention, slot.isPresent(), slot.orElse(0));
        }
    }

    /** Notes a refusal here that is to be forgotten after so long. */
    public void addFor(long intention, long nanos) {
        long at = nanos - TimeUnit.MILLISECONDS.toNanos(LIFETIME_MILLIS);
        put(intention, 0, at);
        others.refused(intention, false, at);
    }

    /** Notes what a {@link Listener} heard, and tells nobody. */
    public void learn(long intention, boolean booked, long atNanos) {
        put(intention, booked ? BOOKED : 0, atNanos);
    }

    private void put(long intention, long flags, long atNanos) {
        if (intention == 0) {
            return;
        }
        long now = nowMillis();
        int first = bucket(intention);
        int victim = first;
        for (int i = first; i < first + WAYS; i++) {
            if (matches(entries[i], intention)) {
                victim = i;
                break;
            }
            if (ageMillis(entries[i], now) > ageMillis(entries[victim], now)) {
                victim = i;
            }
        }
        long at = now + TimeUnit.NANOSECONDS.toMillis(atNanos);
        int word = wordOf(first);
        occupied[word] |= bitOf(first);
        anyOccupied[word / Long.SIZE] |= 1L << word;
        entries[victim] = (intention & FINGERPRINT) | flags | (at & (BOOKED - 1));
    }

    public boolean contains(long intention) {
        return find(intention) >= 0;
    }

    /** How long it is until the slot that this intention holds; negative once that has passed. */
    public OptionalLong slot(long intention) {
        int at = find(intention);
        return at < 0 || (entries[at] & BOOKED) == 0 ? OptionalLong.empty() : OptionalLong.of(atNanos(entries[at]));
    }

    /** The intention has used its slot. */
    public void vacate(long intention) {
        int at = find(intention);
        if (at >= 0) {
            entries[at] &= ~BOOKED;
        }
    }

    /** It has been answered. The others are told. */
    public void remove(long intention) {
        int at = find(intention);
        if (at >= 0) {
            entries[at] = 0;
            // As a refusal too old to count.
            others.refused(intention, false, -TimeUnit.MILLISECONDS.toNanos(2 * LIFETIME_MILLIS));
        }
    }

    /** Tells one of so many parts of the contents, in hashes that are good for a table of the same capacity. */
    public void list(int part, int parts, Listener listener) {
        long now = nowMillis();
        for (int i = entries.length / parts * part; i < entries.length / parts * (part + 1); i++) {
            if (ageMillis(entries[i], now) <= LIFETIME_MILLIS) {
                listener.refused((entries[i] & FINGERPRINT) | i, (entries[i] & BOOKED) != 0, atNanos(entries[i]));
            }
        }
    }

    private int find(long intention) {
        int first = bucket(intention);
        int word = wordOf(first);
        boolean empty = (anyOccupied[word / Long.SIZE] & (1L << word)) == 0 || (occupied[word] & bitOf(first)) == 0;
        return empty ? -1 : search(first, intention);
    }

    private int search(int first, long intention) {
        long now = nowMillis();
        boolean anyCounts = false;
        for (int i = first; i < first + WAYS; i++) {
            boolean counts = ageMillis(entries[i], now) <= LIFETIME_MILLIS;
            if (matches(entries[i], intention)) {
                return counts ? i : -1;
            }
            anyCounts |= counts;
        }
        if (!anyCounts) {
            int word = wordOf(first);
            occupied[word] &= ~bitOf(first);
            if (occupied[word] == 0) {
                anyOccupied[word / Long.SIZE] &= ~(1L << word);
            }
        }
        return -1;
    }

    private static int wordOf(int first) {
        return first / WAYS / Long.SIZE;
    }

    private static long bitOf(int first) {
        return 1L << (first / WAYS % Long.SIZE);
    }

    private int bucket(long intention) {
        return (int) intention & (entries.length - WAYS);
    }

    private long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(clock.nanos());
    }

    private long atNanos(long entry) {
        return TimeUnit.MILLISECONDS.toNanos(-ageMillis(entry, nowMillis()));
    }

    private static boolean matches(long entry, long intention) {
        return entry != 0 && ((entry ^ intention) & FINGERPRINT) == 0;
    }

    /** Times wrap, so one that lies further ahead than any slot can is long past. */
    private static long ageMillis(long entry, long nowMillis) {
        return entry == 0 ? Long.MAX_VALUE : ((nowMillis + HORIZON_MILLIS - entry) & (BOOKED - 1)) - HORIZON_MILLIS;
    }
}
