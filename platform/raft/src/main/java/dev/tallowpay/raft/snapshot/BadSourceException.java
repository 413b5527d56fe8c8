package dev.tallowpay.raft.snapshot;

import java.io.IOException;

/** The source answers, but gives no snapshot that can be used. */
final class BadSourceException extends IOException {
    private static final long serialVersionUID = 1;

    BadSourceException(String message) {
        super(message);
    }

    BadSourceException(Exception cause) {
        super(cause.getMessage(), cause);
    }
}
