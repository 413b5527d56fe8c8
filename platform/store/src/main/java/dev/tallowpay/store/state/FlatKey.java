package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Fields.BYTES;
import static dev.tallowpay.store.state.Fields.TAG;

import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.OnceKey;

/** A {@link OnceKey} that is kept for good, with texts left in UTF-8. */
record FlatKey(byte[] key, byte[] fingerprint, byte[] requestId) {
    static FlatKey parse(Fields in) {
        byte[] key = Fields.NONE;
        byte[] fingerprint = Fields.NONE;
        byte[] requestId = Fields.NONE;
        while (in.next()) {
            switch (in.tag()) {
                case OnceKey.KEY_FIELD_NUMBER * TAG + BYTES -> key = in.text();
                case OnceKey.FINGERPRINT_FIELD_NUMBER * TAG + BYTES -> fingerprint = in.bytes();
                case OnceKey.REQUEST_ID_FIELD_NUMBER * TAG + BYTES -> requestId = in.text();
                default -> throw Fields.malformed();
            }
        }
        return new FlatKey(key, fingerprint, requestId);
    }

    /** Writes the {@link Decision} of the transfer that it made. */
    FieldWriter writeDecision(FieldWriter out) {
        return out.integer(Decision.STATE_FIELD_NUMBER, Decision.State.APPLIED_VALUE)
                .span(Decision.REQUEST_ID_FIELD_NUMBER, Span.of(requestId));
    }
}
