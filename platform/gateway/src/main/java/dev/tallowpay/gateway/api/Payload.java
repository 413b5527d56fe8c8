package dev.tallowpay.gateway.api;

import dev.tallowpay.domain.Operation;
import dev.tallowpay.domain.Request;
import dev.tallowpay.rpc.wire.Span;

/**
 * What an attempt asks of the inner tiers, with what admission weighs it by.
 *
 * @param bytes a serialised {@link Request} that has nothing but its operation
 * @param merchant empty if it concerns none
 * @param lines of a basket, or the entries of a page
 * @param offerKey the version of the key that signed its offer; 0 without one
 * @param offerIssuedS of the token that made that offer
 */
@SuppressWarnings("ArrayRecordComponent") // Handed on, and never compared.
record Payload(byte[] bytes, Span merchant, int lines, int offerKey, long offerIssuedS) {
    static Payload of(Request request) {
        Operation operation = Operation.of(request.getOperationCase());
        return new Payload(
                request.toByteArray(), Span.of(operation.merchantOf(request)), operation.linesOf(request), 0, 0);
    }
}
