package dev.tallowpay.control.state;

/** A request that cannot be met, and has changed nothing. The message is for the operator. */
public final class RefusedException extends RuntimeException {
    /** Earlier releases say the same. */
    public static final String UNKNOWN_REQUEST = "the control group's leader does not know this request";

    private static final long serialVersionUID = 1L;

    public RefusedException(String reason) {
        super(reason);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    public static void refuseIf(boolean condition, String reason, Object... details) {
        if (condition) {
            throw new RefusedException(reason.formatted(details));
        }
    }
}
