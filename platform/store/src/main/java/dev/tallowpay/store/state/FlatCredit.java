package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Fields.BYTES;
import static dev.tallowpay.store.state.Fields.NUMBER;
import static dev.tallowpay.store.state.Fields.TAG;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Credit;
import dev.tallowpay.store.api.Posting;
import dev.tallowpay.store.api.Send;
import dev.tallowpay.store.api.StoreLimits;

/** A {@link Credit} and its payee, with texts left in UTF-8. */
record FlatCredit(
        byte[] payer, byte[] payee, byte[] reference, long amount, int kind, long timeMillis, long payeeInitial) {
    static FlatCredit parse(Fields in, byte[] payee) {
        byte[] payer = Fields.NONE;
        byte[] reference = Fields.NONE;
        long amount = 0;
        int kind = 0;
        long timeMillis = 0;
        long payeeInitial = 0;
        while (in.next()) {
            switch (in.tag()) {
                case Credit.PAYER_FIELD_NUMBER * TAG + BYTES -> payer = in.text();
                case Credit.AMOUNT_FIELD_NUMBER * TAG + NUMBER -> amount = in.number();
                case Credit.REFERENCE_FIELD_NUMBER * TAG + BYTES -> reference = in.text();
                case Credit.KIND_FIELD_NUMBER * TAG + NUMBER -> kind = (int) in.number();
                case Credit.TIME_UNIX_MS_FIELD_NUMBER * TAG + NUMBER -> timeMillis = in.number();
                case Credit.PAYEE_INITIAL_FIELD_NUMBER * TAG + NUMBER -> payeeInitial = in.signed();
                default -> throw Fields.malformed();
            }
        }
        InvalidRequest.unless(amount >= 0 && amount <= StoreLimits.AMOUNT, "the amount is out of range");
        return new FlatCredit(payer, payee, reference, amount, kind, timeMillis, payeeInitial);
    }

    /** A {@link Send} of this credit alone. */
    ByteString asSend(FieldWriter out, long epoch, long logTimeMillis) {
        return UnsafeByteOperations.unsafeWrap(out.span(Send.OWNER_FIELD_NUMBER, Span.of(payee))
                .integer(Send.LOG_TIME_MILLIS_FIELD_NUMBER, logTimeMillis)
                .fixed64(Send.EPOCH_FIELD_NUMBER, epoch)
                .begin(Send.CREDIT_FIELD_NUMBER)
                .span(Credit.PAYER_FIELD_NUMBER, Span.of(payer))
                .integer(Credit.AMOUNT_FIELD_NUMBER, amount)
                .span(Credit.REFERENCE_FIELD_NUMBER, Span.of(reference))
                .integer(Credit.KIND_FIELD_NUMBER, Integer.toUnsignedLong(kind))
                .integer(Credit.TIME_UNIX_MS_FIELD_NUMBER, timeMillis)
                .sint64(Credit.PAYEE_INITIAL_FIELD_NUMBER, payeeInitial)
                .end()
                .finish());
    }

    /** One side's {@link Posting}, as {@link Transfers} gives it. */
    ByteString asPosting(FieldWriter out, boolean payees) {
        return UnsafeByteOperations.unsafeWrap(out.integer(Posting.KIND_FIELD_NUMBER, Integer.toUnsignedLong(kind))
                .sint64(Posting.CHANGE_FIELD_NUMBER, payees ? amount : -amount)
                .span(Posting.COUNTERPARTY_FIELD_NUMBER, Span.of(payees ? payer : payee))
                .span(Posting.REFERENCE_FIELD_NUMBER, Span.of(reference))
                .integer(Posting.TIME_UNIX_MS_FIELD_NUMBER, timeMillis)
                .finish());
    }
}
