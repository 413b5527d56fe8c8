package dev.tallowpay.domain;

import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;

/**
 * Writes the result of an applied key into a {@link Response}. It also runs for replays, so it may use only the decision
 * and what the fingerprint covers. In return the store need not keep results.
 */
@FunctionalInterface
public interface Success {
    /** {@code found} is what the branch's read found, if it had one. */
    void writeTo(FieldWriter response, Span found);

    /** For a key that is stored in another spelling than the request's. */
    default Success under(Span key) {
        return this;
    }

    /** For a replay. The reference is that of a credit which the first attempt sent to another shard, or empty. */
    default Success replayed(Span sentReference) {
        return this;
    }

    /** A result that repeats the request's operation. */
    record Echo(int responseField, RequestView request) implements Success {
        @Override
        public void writeTo(FieldWriter response, Span found) {
            response.presentSpan(responseField, request.operation());
        }
    }
}
