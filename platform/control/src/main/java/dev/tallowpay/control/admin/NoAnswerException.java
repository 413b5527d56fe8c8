package dev.tallowpay.control.admin;

/** Somebody whom a command needs did not answer. What it asked for may still happen, and it is safe to run it again. */
public final class NoAnswerException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    NoAnswerException(String message) {
        super(message);
    }
}
