package dev.tallowpay.gateway.http;

import org.jspecify.annotations.Nullable;

/** One HTTP/2 request, from its headers until both sides have ended it or it is reset. */
final class Http2Stream extends Responder {
    static final long ANY_LENGTH = -1;

    final int id;
    private final Http2Requests requests;

    /** The request, while its body has not all come. */
    @Nullable
    Inbound receiving;

    /** All that is kept of it from then until it is answered, which may be many seconds. */
    @Nullable
    Cancellation serving;

    boolean headOnly;
    boolean malformed;
    long receivingSinceSweep;
    long declaredBodyBytes = ANY_LENGTH;
    boolean requestEnded;

    /** Its answer has been sent, and the rest of its body is thrown away as it comes. */
    boolean discarding;

    boolean closed;

    /** The answer's body, while the caller's windows hold some of it back. */
    byte @Nullable [] body;

    int sentBytes;

    /** What the caller has added to this stream's window. */
    long grantedBytes;

    Http2Stream(int id, Connection connection, Http2Requests requests) {
        super(connection);
        this.id = id;
        this.requests = requests;
    }

    @Override
    void send(Outbound answer) {
        requests.respond(this, answer);
    }
}
