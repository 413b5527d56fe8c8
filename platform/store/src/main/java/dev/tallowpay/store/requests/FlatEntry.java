package dev.tallowpay.store.requests;

import static dev.tallowpay.store.requests.Fields.BYTES;
import static dev.tallowpay.store.requests.Fields.NUMBER;
import static dev.tallowpay.store.requests.Fields.TAG;

import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OrderStatus;

/**
 * A serialized {@link Entry}, and what it takes to post and index it.
 *
 * @param counterparty its {@linkplain StorageKeys#owner key}
 * @param version of its status; 0 if it has none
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
        long version) {
    private static final int LINES = Entry.LINES_FIELD_NUMBER * TAG + BYTES;

    public static FlatEntry of(Entry entry) {
        return parse(Span.of(entry.toByteArray()), true);
    }

    /** The same entry, as its receiver posts it at that time. */
    public FlatEntry postedAt(long nowMs, FieldWriter out) {
        if (nowMs == timeMs) {
            return this;
        }
        byte[] posted = out.fields(bytes)
                .sint64(Entry.TRANSIT_MS_FIELD_NUMBER, nowMs - timeMs)
                .finish();
        return new FlatEntry(
                Span.of(posted), kind, timeMs, counterparty, change, heldChange, serial, holdS, reservation, version);
    }

    /** Takes only what protobuf can parse later. The key is not checked, so it may be allowed only in the store's own. */
    public static FlatEntry parse(Span bytes, boolean isOwn) {
        int kind = 0;
        long timeMs = 0;
        Span counterparty = Span.EMPTY;
        long change = 0;
        long heldChange = 0;
        Span serial = Span.EMPTY;
        long holdS = 0;
        long reservation = 0;
        long version = 0;
        for (Fields in = new Fields(bytes); in.nextInOrder(LINES); ) {
            switch (in.tag()) {
                case Entry.KIND_FIELD_NUMBER * TAG + NUMBER -> kind = (int) in.number();
                case Entry.TIME_MS_FIELD_NUMBER * TAG + NUMBER -> timeMs = in.signed();
                case Entry.COUNTERPARTY_FIELD_NUMBER * TAG + BYTES -> counterparty = Span.of(Parties.keyIn(in));
                case Entry.CHANGE_FIELD_NUMBER * TAG + NUMBER -> change = RequestChecks.checkChange(in.signed());
                case Entry.HELD_CHANGE_FIELD_NUMBER * TAG + NUMBER -> heldChange = in.signed();
                case Entry.SERIAL_FIELD_NUMBER * TAG + BYTES -> serial = in.bytes();
                case LINES -> FlatCheckout.amountOf(in);
                case Entry.REFERENCE_FIELD_NUMBER * TAG + BYTES -> in.text();
                case Entry.HOLD_S_FIELD_NUMBER * TAG + NUMBER -> holdS = Integer.toUnsignedLong((int) in.number());
                case Entry.RESERVATION_FIELD_NUMBER * TAG + NUMBER -> reservation = in.number();
                case Entry.STATUS_FIELD_NUMBER * TAG + BYTES ->
                    version = Fields.parse(OrderStatus.parser(), in.bytes().toByteArray())
                            .getVersion();
                case Entry.KEY_FIELD_NUMBER * TAG + BYTES -> InvalidRequest.unless(isOwn, "a notice has a key");
                case Entry.TRANSIT_MS_FIELD_NUMBER * TAG + NUMBER ->
                    InvalidRequest.unless(isOwn, "a notice was posted");
                default -> throw Fields.malformed();
            }
        }
        return new FlatEntry(
                bytes, kind, timeMs, counterparty, change, heldChange, serial, holdS, reservation, version);
    }
}
