package dev.tallowpay.pricing;

import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Adjustment;
import dev.tallowpay.store.api.v4.Terms;

/** Reads an offer's adjustments where they lie. */
final class Adjustments {
    private Adjustments() {}

    /** The total of lines that cost so much, under an offer's {@link Terms}. It is 0 if prices have fallen below the discounts. */
    static long applyTo(long lines, Span terms) {
        long total = lines;
        for (var each = new FieldReader(terms); each.seek(Terms.ADJUSTMENTS_FIELD_NUMBER); ) {
            long amount = FieldReader.integerOf(each.span(), Adjustment.AMOUNT_FIELD_NUMBER);
            long kind = FieldReader.integerOf(each.span(), Adjustment.KIND_FIELD_NUMBER);
            total += kind == Adjustment.Kind.DISCOUNT_VALUE ? -amount : amount;
        }
        return Math.max(0, total);
    }
}
