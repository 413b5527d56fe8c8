package dev.tallowpay.harness.history;

/**
 * The numbers that a history stores, and the names that the API sees for them.
 *
 * <p>An owner is an index with its role in the two low bits.
 */
public final class Names {
    public static final int NOBODY = -1;

    private static final String[] ROLES = {"shopper", "merchant", "operator"};
    private static final int SHOPPER = 0;
    private static final int MERCHANT = 1;
    private static final int OPERATOR = 2;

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
        return owner == NOBODY ? "a stranger" : ROLES[owner & 3] + ":" + id(owner);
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

    public static String key(long request) {
        return "k" + Long.toString(request, Character.MAX_RADIX);
    }

    public static String attemptId(String key, int attempt) {
        return key + "." + attempt;
    }

    /** Which of a key's attempts a request id names; -1 for none. */
    public static int attemptNumber(String key, String attemptId) {
        return attemptId.startsWith(key) && attemptId.startsWith(".", key.length())
                ? number(attemptId, key.length() + 1)
                : -1;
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
