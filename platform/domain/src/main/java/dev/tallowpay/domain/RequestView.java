package dev.tallowpay.domain;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.domain.Request.OperationCase;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Key;

/**
 * A {@link Request} where it lies. A tier reads of the operation only what it needs, and passes the rest on as it came. It
 * is one object, since every collection copies the views of all calls in flight.
 */
public final class RequestView {
    private final byte[] request;
    private OperationCase operationCase = OperationCase.OPERATION_NOT_SET;

    // Each is an offset and a length. See placeOf.
    private long caller;
    private long key;
    private long requestId;
    private long operation;
    private long fingerprint;

    /** 0 only if it has none, since no field's content is at the start. */
    private long warrant;

    private RequestView(byte[] request) {
        this.request = request;
        for (var field = new FieldReader(Span.of(request)); field.next(); ) {
            long place = placeOf(field.span());
            switch (field.number()) {
                case Request.CALLER_FIELD_NUMBER -> caller = place;
                case Request.KEY_FIELD_NUMBER -> key = place;
                case Request.REQUEST_ID_FIELD_NUMBER -> requestId = place;
                case Request.FINGERPRINT_FIELD_NUMBER -> fingerprint = place;
                case Request.WARRANT_FIELD_NUMBER -> warrant = place;
                default -> {
                    operationCase = requireNonNull(OperationCase.forNumber(field.number()), "unknown operation");
                    operation = place;
                }
            }
        }
    }

    public static RequestView of(byte[] request) {
        return new RequestView(request);
    }

    private static long placeOf(Span span) {
        return (long) span.offset() << Integer.SIZE | span.length();
    }

    private Span at(long place) {
        return new Span(request, (int) (place >>> Integer.SIZE), (int) place);
    }

    public Span caller() {
        return at(caller);
    }

    public Span key() {
        return at(key);
    }

    public Span requestId() {
        return at(requestId);
    }

    public Span fingerprint() {
        return at(fingerprint);
    }

    public OperationCase operationCase() {
        return operationCase;
    }

    /** The message in the request's {@code operation}. */
    public Span operation() {
        return at(operation);
    }

    /** Writes all but the operation. */
    public FieldWriter writeEnvelope(FieldWriter request) {
        return writeWarrant(request, Request.WARRANT_FIELD_NUMBER)
                .span(Request.CALLER_FIELD_NUMBER, caller())
                .span(Request.KEY_FIELD_NUMBER, key())
                .span(Request.REQUEST_ID_FIELD_NUMBER, requestId())
                .span(Request.FINGERPRINT_FIELD_NUMBER, fingerprint());
    }

    public boolean hasWarrant() {
        return warrant != 0;
    }

    /** Empty if it has none. */
    public Span warrant() {
        return at(warrant);
    }

    /** Writes nothing if it has none. */
    FieldWriter writeWarrant(FieldWriter out, int field) {
        return hasWarrant() ? out.presentSpan(field, warrant()) : out;
    }

    /** Writes the store's {@link Key}. */
    public FieldWriter writeKey(FieldWriter out, int field) {
        TextWriter.write(out.begin(field), Key.TEXT_FIELD_NUMBER, key())
                .span(Key.FINGERPRINT_FIELD_NUMBER, fingerprint());
        return TextWriter.write(out, Key.REQUEST_ID_FIELD_NUMBER, requestId()).end();
    }
}
