package dev.tallowpay.store.requests;

import dev.tallowpay.rpc.wire.Puts;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OrderStatus;

/**
 * A serialized {@link Entry}, and what it takes to post and index it.
 *
 * @param counterparty its id, without its role
 * @param version of its status; 0 if it has none
 * @param tailBytes how many of its bytes come after the place of its time in transit
 */
public record FlatEntry(
        Span bytes,
        int kind,
        long timeMs,
        Span counterparty,
        long change,
        long heldChange,
        Span serial,
        long holdS,
        long reservation,
        long version,
        long feeChange,
        FlatTerms terms,
        int tailBytes) {
    /** Room for an entry is taken before its length is known, so it must be a small part of a segment's page. */
    private static final int MOST_SIMPLE_BYTES = 32 * 1024;

    public static FlatEntry of(Entry entry) {
        return parse(Span.of(entry.toByteArray()), true);
    }

    static FlatEntry plainOrder(Span bytes, long timeMs, Span counterparty, long change, Span serial) {
        return new FlatEntry(
                bytes, Entry.Kind.ORDER_VALUE, timeMs, counterparty, change, 0, serial, 0, 0, 0, 0, FlatTerms.NONE, 0);
    }

    /** Whether {@link #plainOrder} would make the same. */
    boolean isPlainOrder() {
        return kind == Entry.Kind.ORDER_VALUE && (heldChange | holdS | reservation | version | tailBytes) == 0;
    }

    /** See {@link Movement#isSimpleSale}. */
    public boolean isSimpleSale() {
        return isSimpleSale(kind, heldChange | holdS | reservation | version, terms, bytes.length());
    }

    static boolean isSimpleSale(int kind, long anyOtherNumber, FlatTerms terms, int bytes) {
        return kind == Entry.Kind.ORDER_VALUE && anyOtherNumber == 0 && !terms.card() && bytes <= MOST_SIMPLE_BYTES;
    }

    /** The bytes of {@link #postedAt}, in the way of {@link Puts}. */
    public int putPostedAt(byte[] out, int from, long nowMs) {
        int head = bytes.length() - tailBytes;
        System.arraycopy(bytes.array(), bytes.offset(), out, from, head);
        int at = Puts.signed(out, from + head, Entry.TRANSIT_MS_FIELD_NUMBER, nowMs - timeMs);
        return tailBytes == 0 ? at : bytes.skip(head).copyTo(out, at);
    }

    /** The same entry, as its receiver posts it at that time. It is good until the scratch is used again. */
    public FlatEntry postedAt(long nowMs, Scratch out) {
        if (nowMs == timeMs) {
            return this;
        }
        byte[] into = out.with(bytes.length());
        Span posted = new Span(into, 0, putPostedAt(into, 0, nowMs));
        return new FlatEntry(
                posted,
                kind,
                timeMs,
                counterparty,
                change,
                heldChange,
                serial,
                holdS,
                reservation,
                version,
                feeChange,
                terms,
                tailBytes);
    }

    /** Takes only what protobuf can parse later. The key is not checked, so it may be allowed only in the store's own. */
    public static FlatEntry parse(Span bytes, boolean isOwn) {
        Fields in = new Fields(bytes);
        int kind = (int) in.number(Entry.KIND_FIELD_NUMBER);
        Fields.check(Entry.Kind.forNumber(kind) != null);
        long timeMs = in.signed(Entry.TIME_MS_FIELD_NUMBER);
        Span counterparty = in.has(Entry.COUNTERPARTY_FIELD_NUMBER) ? Parties.idIn(in) : Span.EMPTY;
        long change = RequestChecks.checkChange(in.signed(Entry.CHANGE_FIELD_NUMBER));
        long heldChange = in.signed(Entry.HELD_CHANGE_FIELD_NUMBER);
        Span serial = in.has(Entry.SERIAL_FIELD_NUMBER) ? in.bytes() : Span.EMPTY;
        while (in.has(Entry.LINES_FIELD_NUMBER)) {
            CheckoutRequest.amountOf(in);
        }
        if (in.has(Entry.REFERENCE_FIELD_NUMBER)) {
            in.skipText();
        }
        long holdS = Integer.toUnsignedLong((int) in.number(Entry.HOLD_S_FIELD_NUMBER));
        long reservation = in.number(Entry.RESERVATION_FIELD_NUMBER);
        long version = in.has(Entry.STATUS_FIELD_NUMBER)
                ? Fields.parse(OrderStatus.parser(), in.bytes().toByteArray()).getVersion()
                : 0;
        if (in.has(Entry.KEY_FIELD_NUMBER)) {
            InvalidRequest.unless(isOwn, "a notice has a key");
            in.skip();
        }
        if (in.hasNumber(Entry.TRANSIT_MS_FIELD_NUMBER)) {
            InvalidRequest.unless(isOwn, "a notice was posted");
            in.number();
        }
        int tailBytes = in.restBytes();
        long feeChange = RequestChecks.checkChange(in.signed(Entry.FEE_CHANGE_FIELD_NUMBER));
        FlatTerms terms = FlatTerms.in(in, Entry.TERMS_FIELD_NUMBER);
        InvalidRequest.unless(isOwn || feeChange == 0 || terms.exist(), "a notice has a fee for nobody");
        in.finish();
        return new FlatEntry(
                bytes,
                kind,
                timeMs,
                counterparty,
                change,
                heldChange,
                serial,
                holdS,
                reservation,
                version,
                feeChange,
                terms,
                tailBytes);
    }
}
