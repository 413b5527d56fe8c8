package dev.tallowpay.store.state;

/** A request breaks the store's rules. Thrown only before anything has been changed. */
final class InvalidRequest extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String reason;

    InvalidRequest(String reason) {
        super(reason, null, false, false);
        this.reason = reason;
    }

    String reason() {
        return reason;
    }

    static void unless(boolean valid, String reason) {
        if (!valid) {
            throw new InvalidRequest(reason);
        }
    }
}
