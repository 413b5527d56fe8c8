package dev.tallowpay.domain;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.domain.Request.OperationCase;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.OnceKey;

/**
 * A {@link Request} where it lies. A tier reads of the operation only what it needs, and passes the rest on as it came.
 *
 * @param operation the message in the request's {@code operation}
 */
public record RequestView(
        Span caller, Span key, Span requestId, OperationCase operationCase, Span operation, Span fingerprint) {
    public static RequestView of(byte[] request) {
        Span caller = Span.EMPTY;
        Span key = Span.EMPTY;
        Span requestId = Span.EMPTY;
        Span operation = Span.EMPTY;
        Span fingerprint = Span.EMPTY;
        OperationCase operationCase = OperationCase.OPERATION_NOT_SET;
        for (var field = new FieldReader(Span.of(request)); field.next(); ) {
            switch (field.number()) {
                case Request.CALLER_FIELD_NUMBER -> caller = field.span();
                case Request.KEY_FIELD_NUMBER -> key = field.span();
                case Request.REQUEST_ID_FIELD_NUMBER -> requestId = field.span();
                case Request.FINGERPRINT_FIELD_NUMBER -> fingerprint = field.span();
                default -> {
                    operationCase = requireNonNull(OperationCase.forNumber(field.number()), "unknown operation");
                    operation = field.span();
                }
            }
        }
        return new RequestView(caller, key, requestId, operationCase, operation, fingerprint);
    }

    /** Writes all but the operation. */
    public FieldWriter writeEnvelope(FieldWriter request) {
        return request.span(Request.CALLER_FIELD_NUMBER, caller)
                .span(Request.KEY_FIELD_NUMBER, key)
                .span(Request.REQUEST_ID_FIELD_NUMBER, requestId)
                .span(Request.FINGERPRINT_FIELD_NUMBER, fingerprint);
    }

    /** Writes the fields of the store's {@link OnceKey}. */
    public FieldWriter writeOnceKey(FieldWriter once) {
        return once.span(OnceKey.KEY_FIELD_NUMBER, key)
                .span(OnceKey.FINGERPRINT_FIELD_NUMBER, fingerprint)
                .span(OnceKey.REQUEST_ID_FIELD_NUMBER, requestId)
                .integer(OnceKey.EXPIRES_FIELD_NUMBER, Requests.movesMoney(operationCase) ? 0 : 1);
    }
}
