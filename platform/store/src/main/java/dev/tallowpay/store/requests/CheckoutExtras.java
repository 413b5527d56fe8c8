package dev.tallowpay.store.requests;

import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Puts;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Entry;

/** What a checkout's entries may have after their lines and reference. */
record CheckoutExtras(long holdS, long reservation, FlatTerms terms) {
    static final CheckoutExtras NONE = new CheckoutExtras(0, 0, FlatTerms.NONE);

    /** From a record's shared fields. It passes over those before them, which a leader has checked. */
    static CheckoutExtras in(Span shared) {
        Fields in = new Fields(shared);
        while (in.has(Entry.SERIAL_FIELD_NUMBER)
                || in.has(Entry.LINES_FIELD_NUMBER)
                || in.has(Entry.REFERENCE_FIELD_NUMBER)) {
            in.skip();
        }
        CheckoutExtras extras = new CheckoutExtras(
                Integer.toUnsignedLong((int) in.number(Entry.HOLD_S_FIELD_NUMBER)),
                in.number(Entry.RESERVATION_FIELD_NUMBER),
                FlatTerms.in(in, Entry.TERMS_FIELD_NUMBER));
        in.finish();
        return extras;
    }

    boolean exist() {
        return holdS != 0 || reservation != 0 || terms.exist();
    }

    FieldWriter write(FieldWriter entry) {
        return entry.integer(Entry.HOLD_S_FIELD_NUMBER, holdS)
                .integer(Entry.RESERVATION_FIELD_NUMBER, reservation)
                .span(Entry.TERMS_FIELD_NUMBER, terms.bytes());
    }

    /** The shared fields without the last, which is the terms. */
    Span beforeTerms(Span shared) {
        int bytes = terms.bytes().length();
        return bytes == 0 ? shared : shared.first(shared.length() - Puts.headBytes(bytes) - bytes);
    }
}
