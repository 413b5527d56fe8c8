package dev.tallowpay.client.http;

import java.io.IOException;

/** The request crossed the peer's GOAWAY, which promises that nothing was done with it (RFC 9113, section 6.8). */
public final class UnprocessedException extends IOException {
    private static final long serialVersionUID = 1;

    UnprocessedException() {
        super("the peer was leaving the connection, and did not take the request");
    }
}
