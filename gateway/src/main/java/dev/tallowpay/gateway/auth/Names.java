package dev.tallowpay.gateway.auth;

/** The rule for ids of callers and for SKUs. Such a name is safe in a path, a header, a log or JSON. */
public final class Names {
    public static final int MAX_LENGTH = 64;
    public static final String RULE = "1 to " + MAX_LENGTH + " letters, digits or any of - _ . ~ @ +";

    private Names() {}

    /** Whether the text from {@code start} on is a name. */
    public static boolean valid(String text, int start) {
        int length = text.length() - start;
        if (length < 1 || length > MAX_LENGTH) {
            return false;
        }
        for (int i = start; i < text.length(); i++) {
            char c = text.charAt(i);
            boolean alphanumeric = (c >= 'a' && c <= 'z') || (c >= '0' && c <= '9') || (c >= 'A' && c <= 'Z');
            if (!alphanumeric && "-_.~@+".indexOf(c) < 0) {
                return false;
            }
        }
        return true;
    }
}
