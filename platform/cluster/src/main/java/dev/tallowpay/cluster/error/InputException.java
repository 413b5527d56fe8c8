package dev.tallowpay.cluster.error;

import dev.tallowpay.control.state.RefusedException;

/** A mistake in what the user supplied. Its message is complete: print it, and exit with code 2. */
public final class InputException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public InputException(String message) {
        super(message);
    }

    public InputException(RefusedException refusal) {
        super(refusal.getMessage(), refusal);
    }
}
