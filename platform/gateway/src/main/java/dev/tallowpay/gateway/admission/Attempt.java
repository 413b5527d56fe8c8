package dev.tallowpay.gateway.admission;

import com.google.protobuf.MessageLite;
import dev.tallowpay.domain.Request;
import dev.tallowpay.gateway.http.Cancellation;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.rpc.Trusted;

/**
 * One authenticated, valid arrival at a gateway. Keep only its head while it is in flight: a pause of the collector is as
 * long as copying what such calls hold.
 *
 * @param body its {@link Request}, ready to be sent
 * @param tenant a hash of the merchant concerned, or else of the caller
 * @param lines the number of cart lines or page entries asked for; at least 1
 * @param keptBytes what the gateway keeps for its answer, beside the body and beyond the usual
 */
public record Attempt(
        Head head, byte[] body, Trace trace, long tenant, int lines, Cancellation cancellation, int keptBytes) {
    /** An attempt whose answer needs nothing unusual. */
    public Attempt(Head head, byte[] body, Trace trace, long tenant, int lines, Cancellation cancellation) {
        this(head, body, trace, tenant, lines, cancellation, 0);
    }

    /** An attempt whose caller never hangs up. */
    public Attempt(Head head, MessageLite request, Trace trace, long tenant, int lines) {
        this(head, request.toByteArray(), trace, tenant, lines, new Cancellation());
    }

    /** Parses the body, so it is not for every request. */
    public Request request() {
        return Trusted.parse(Request.parser(), body);
    }

    /** The name of what it asks for. Like {@link #requestId}, it parses the body. */
    public String operation() {
        return request().getOperationCase().name();
    }

    public String requestId() {
        return request().getRequestId();
    }

    public Attempt in(Trace other) {
        return new Attempt(head, body, other, tenant, lines, cancellation, keptBytes);
    }

    public Attempt keeping(int moreBytes) {
        return new Attempt(head, body, trace, tenant, lines, cancellation, keptBytes + moreBytes);
    }

    /** Another request on behalf of the same arrival, which is kept meanwhile. */
    public Attempt asking(Head otherHead, Request other) {
        return new Attempt(otherHead, other.toByteArray(), trace, tenant, lines, cancellation, keptBytes + body.length);
    }
}
