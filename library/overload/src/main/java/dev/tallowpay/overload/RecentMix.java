package dev.tallowpay.overload;

/** Who has sent the latest hundred or two requests, and of what kinds. Not thread-safe. */
final class RecentMix {
    /** A kind that is not among so many requests is too rare to matter to the bound. */
    private static final int GENERATION = 128;

    // Sets of 64 bits, for this generation of requests and the last. Before the first, anything is possible.
    private long callers;
    private long kinds;
    private long earlierCallers = -1;
    private long earlierKinds = -1;
    private int count;

    /** @param caller a well-mixed hash; 0 if the caller is unknown, and so may be anybody */
    void add(long caller, int kind) {
        if (count++ == GENERATION) {
            earlierCallers = callers;
            earlierKinds = kinds;
            callers = 0;
            kinds = 0;
            count = 1;
        }
        callers |= caller == 0 ? -1 : 1L << caller;
        kinds |= 1L << kind;
    }

    /** Whether the callers are some fifty or more. So many do not all pause at once by choice. */
    boolean isCrowd() {
        return Long.bitCount(callers | earlierCallers) > Long.SIZE / 2;
    }

    /** One bit for each kind. */
    long kinds() {
        return kinds | earlierKinds;
    }
}
