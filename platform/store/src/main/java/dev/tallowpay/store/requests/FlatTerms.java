package dev.tallowpay.store.requests;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Adjustment;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Terms;

/**
 * Valid {@link Terms}, read where they lie. They go into both of an order's entries as they are.
 *
 * @param operator its id
 * @param adjusted what the adjustments add to the lines
 */
public record FlatTerms(Span bytes, Span operator, long total, long fee, long expiresMs, boolean card, long adjusted) {
    /** Of an order without an offer. */
    public static final FlatTerms NONE = new FlatTerms(Span.EMPTY, Span.EMPTY, 0, 0, Long.MAX_VALUE, false, 0);

    static FlatTerms of(Terms terms) {
        return read(new Fields(Span.of(terms.toByteArray())));
    }

    /** {@link #NONE} unless this field is next. */
    static FlatTerms in(Fields message, int field) {
        if (!message.has(field)) {
            return NONE;
        }
        int outer = message.enter();
        FlatTerms terms = read(message);
        message.leave(outer);
        return terms;
    }

    public boolean exist() {
        return bytes.length() > 0;
    }

    /** The total of an order whose lines add up to this. */
    long totalWith(long lines) {
        InvalidRequest.unless(!exist() || total == lines + adjusted, "an offer's total does not add up");
        return lines + adjusted;
    }

    private static FlatTerms read(Fields in) {
        Span bytes = in.rest();
        Fields.check(in.has(Terms.OPERATOR_FIELD_NUMBER));
        Span operator = Parties.checked(Party.OPERATOR_FIELD_NUMBER, in.text());
        long total = RequestChecks.checkAmount(in.number(Terms.TOTAL_FIELD_NUMBER));
        long fee = RequestChecks.checkAmount(in.number(Terms.FEE_FIELD_NUMBER));
        InvalidRequest.unless(total > 0 && fee <= total, "an offer's total is 0, or less than its fee");
        long expiresMs = RequestChecks.checkTime(in.number(Terms.EXPIRES_MS_FIELD_NUMBER));
        boolean card = in.number(Terms.CARD_FIELD_NUMBER) != 0;
        long adjusted = 0;
        while (in.has(Terms.ADJUSTMENTS_FIELD_NUMBER)) {
            adjusted = RequestChecks.checkChange(adjusted + changeBy(in));
        }
        in.finish();
        return new FlatTerms(bytes, operator, total, fee, expiresMs, card, adjusted);
    }

    /** Checks the {@link Adjustment} that is next. */
    private static long changeBy(Fields adjustment) {
        int outer = adjustment.enter();
        long kind = adjustment.number(Adjustment.KIND_FIELD_NUMBER);
        long amount = RequestChecks.checkAmount(adjustment.number(Adjustment.AMOUNT_FIELD_NUMBER));
        adjustment.leave(outer);
        Fields.check(kind >= 0 && kind <= Adjustment.Kind.DISCOUNT_VALUE);
        return kind == Adjustment.Kind.DISCOUNT_VALUE ? -amount : amount;
    }
}
