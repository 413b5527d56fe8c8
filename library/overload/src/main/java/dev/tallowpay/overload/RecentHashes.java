package dev.tallowpay.overload;

/**
 * Remembers well-mixed 64-bit hashes for about 90 seconds, in fixed memory. When full it forgets the
 * oldest; it mistakes about one stranger in four million for a member. Not thread-safe.
 */
public final class RecentHashes {
    private static final int WAYS = 4;
    private static final int STAMP_MASK = 0xff;
    private static final int STAMP_SHIFT = 31; // One stamp is about 2.1 s.
    private static final int LIFETIME_STAMPS = 42;

    private final Clock clock;

    /** Each entry is a 24-bit fingerprint and an 8-bit time stamp; zero is empty. */
    private final int[] entries;

    /** The capacity is a power of two; each entry takes four bytes. */
    public RecentHashes(int capacity, Clock clock) {
        if (capacity < WAYS || Integer.bitCount(capacity) != 1) {
            throw new IllegalArgumentException("capacity must be a power of two, at least " + WAYS + ": " + capacity);
        }
        this.clock = clock;
        this.entries = new int[capacity];
    }

    public void add(long hash) {
        int stamp = stamp();
        int first = bucket(hash);
        int victim = first;
        for (int i = first; i < first + WAYS; i++) {
            if (matches(entries[i], hash)) {
                victim = i;
                break;
            }
            if (age(entries[i], stamp) > age(entries[victim], stamp)) {
                victim = i;
            }
        }
        entries[victim] = fingerprint(hash) | stamp;
    }

    public boolean contains(long hash) {
        int at = find(hash);
        return at >= 0 && age(entries[at], stamp()) <= LIFETIME_STAMPS;
    }

    public void remove(long hash) {
        int at = find(hash);
        if (at >= 0) {
            entries[at] = 0;
        }
    }

    private int find(long hash) {
        int first = bucket(hash);
        for (int i = first; i < first + WAYS; i++) {
            if (matches(entries[i], hash)) {
                return i;
            }
        }
        return -1;
    }

    private int bucket(long hash) {
        return (int) hash & (entries.length - WAYS);
    }

    private int stamp() {
        return (int) (clock.nanos() >> STAMP_SHIFT) & STAMP_MASK;
    }

    private static int fingerprint(long hash) {
        int bits = (int) (hash >>> 32) & ~STAMP_MASK;
        return bits == 0 ? ~STAMP_MASK : bits;
    }

    private static boolean matches(int entry, long hash) {
        return (entry & ~STAMP_MASK) == fingerprint(hash);
    }

    private static int age(int entry, int stamp) {
        return entry == 0 ? Integer.MAX_VALUE : (stamp - entry) & STAMP_MASK;
    }
}
