package dev.tallowpay.harness.history;

import java.util.UUID;

/**
 * The numbers that a history stores, and the names that the API sees for them.
 *
 * <p>An owner is an index with its role in the two low bits.
 */
public final class Names {
    public static final int NOBODY = -1;

    private static final String[] ROLES = {"shopper", "merchant", "operator"};
    private static final String[] SUBJECT_PREFIXES = {"shopper:s", "merchant:m", "operator:o"};
    private static final int SHOPPER = 0;
    private static final int MERCHANT = 1;
    private static final int OPERATOR = 2;

    /** The one operator who makes all offers, takes all fees and funds all card orders. No lane has its index. */
    public static final int MARKETPLACE = operator(1_000_000);

    private Names() {}

    public static int shopper(int index) {
        return index << 2 | SHOPPER;
    }

    public static int merchant(int index) {
        return index << 2 | MERCHANT;
    }

    public static int operator(int index) {
        return index << 2 | OPERATOR;
    }

    public static int index(int owner) {
        return owner >> 2;
    }

    public static boolean isShopper(int owner) {
        return (owner & 3) == SHOPPER;
    }

    public static boolean isOperator(int owner) {
        return (owner & 3) == OPERATOR;
    }

    /** Such as {@code s17}. */
    public static String id(int owner) {
        return ROLES[owner & 3].charAt(0) + Integer.toString(index(owner));
    }

    /** Such as {@code shopper:s17}. */
    public static String subject(int owner) {
        return owner == NOBODY ? "a stranger" : subjectPrefix(owner) + index(owner);
    }

    /** A subject without its index. */
    public static String subjectPrefix(int owner) {
        return SUBJECT_PREFIXES[owner & 3];
    }

    /** The inverse of {@link #subject}, or {@link #NOBODY}. */
    public static int owner(String subject) {
        for (int role = 0; role < ROLES.length; role++) {
            if (subject.startsWith(ROLES[role])) {
                int index = number(subject, ROLES[role].length() + 2);
                return index < 0 ? NOBODY : index << 2 | role;
            }
        }
        return NOBODY;
    }

    /** A request's id names the machine and the event loop that made it, so no two collide. */
    public static long firstRequestId(int part, int lane) {
        return (long) part << 38 | (long) lane << 32;
    }

    /** Tells the event loops of all machines apart. */
    public static int loopOf(long request) {
        return (int) (request >>> 32);
    }

    public static int partOf(long request) {
        return (int) (request >>> 38);
    }

    /** A request's idempotency key. It looks random, as real keys are, so that no store gains by their order. */
    public static UUID key(long request) {
        long high = Catalog.scramble(request);
        long low = Catalog.scramble(~request);
        // The version and variant of a random UUID.
        return new UUID((high & ~0xf000L) | 0x4000L, low >>> 2 | Long.MIN_VALUE);
    }

    /** The same, unless the request has an offer. */
    public static String key(long request, String offerId) {
        return offerId.isEmpty() ? key(request).toString() : offerId;
    }

    public static String attemptId(long request, int attempt) {
        return "k" + request + "." + attempt;
    }

    /** Which of a request's attempts an {@link #attemptId} names; -1 for none. */
    public static int attemptNumber(long request, String attemptId) {
        int dot = attemptId.indexOf('.');
        try {
            return dot > 0 && attemptId.startsWith("k") && Long.parseLong(attemptId, 1, dot, 10) == request
                    ? number(attemptId, dot + 1)
                    : -1;
        } catch (NumberFormatException notOurs) {
            return -1;
        }
    }

    /** The whole number that fills the text from an offset on; -1 if there is none. */
    public static int number(String text, int from) {
        try {
            return Integer.parseInt(text, from, text.length(), 10);
        } catch (NumberFormatException | IndexOutOfBoundsException e) {
            return -1;
        }
    }

    /** Stands for an order's id: 64-bit FNV-1a. */
    public static long hash(String orderId) {
        long hash = 0xcbf29ce484222325L;
        for (int i = 0; i < orderId.length(); i++) {
            hash = (hash ^ orderId.charAt(i)) * 0x100000001b3L;
        }
        return hash;
    }
}
