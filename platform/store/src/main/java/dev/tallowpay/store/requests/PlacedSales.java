package dev.tallowpay.store.requests;

import static dev.tallowpay.rpc.wire.Puts.INT;
import static dev.tallowpay.rpc.wire.Puts.LONG;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Party;

/**
 * Reads a parcel's plain sales as logs of formats 7 and 8 may have them, with their fields at fixed places.
 *
 * <pre>
 * sales = count:4 (unpacked | run | sale)*
 * run   = 1 epoch:8 time_ms:8
 * sale  = 2 merchant:7 checksum:4 change:4 entry_bytes:2 shopper_at:1 shopper_bytes:1 serial_at:1 merchant's-id entry
 * </pre>
 *
 * A run holds for the sales that follow it. An unpacked one is a zero, and stands for the next of the parcel's sends.
 */
final class PlacedSales {
    private static final byte UNPACKED = 0;
    private static final byte RUN = 1;
    private static final byte SALE = 2;

    private static final int TIME_AT = 1 + Long.BYTES;
    private static final int RUN_BYTES = TIME_AT + Long.BYTES;

    private static final int CHECKSUM_AT = 1 + Owner.PLACE_BYTES;
    private static final int CHANGE_AT = CHECKSUM_AT + Integer.BYTES;
    private static final int LENGTHS_AT = CHANGE_AT + Integer.BYTES;
    private static final int SERIAL_AT = LENGTHS_AT + Integer.BYTES;
    private static final int SALE_BYTES = SERIAL_AT + 1;
    private static final int BYTE = 0xFF;
    private static final int SHORT = 0xFFFF;

    private PlacedSales() {}

    /** Throws {@link InvalidRequest} or {@link IndexOutOfBoundsException} if they are malformed. */
    static void read(byte[] packed, int end, Sends.Gathering into) {
        Fields.check(Integer.compareUnsigned((int) INT.get(packed, 0), end) < 0);
        into.expect((int) INT.get(packed, 0));
        long epoch = 0;
        long timeMs = 0;
        for (int at = Integer.BYTES; at < end; ) {
            switch (packed[at]) {
                case SALE -> at = readSale(packed, at, epoch, timeMs, into);
                case RUN -> {
                    epoch = (long) LONG.get(packed, at + 1);
                    timeMs = (long) LONG.get(packed, at + TIME_AT);
                    at += RUN_BYTES;
                }
                case UNPACKED -> {
                    into.addUnpacked();
                    at++;
                }
                default -> throw Fields.malformed();
            }
        }
    }

    private static int readSale(byte[] packed, int at, long epoch, long timeMs, Sends.Gathering into) {
        int from = at + SALE_BYTES + Owner.idBytesAt(packed, at + 1);
        int lengths = (int) INT.get(packed, at + LENGTHS_AT);
        FlatEntry sale = FlatEntry.plainOrder(
                new Span(packed, from, lengths & SHORT),
                timeMs,
                new Span(packed, from + (lengths >>> Short.SIZE & BYTE), lengths >>> (Short.SIZE + Byte.SIZE)),
                (int) INT.get(packed, at + CHANGE_AT),
                new Span(packed, from + (packed[at + SERIAL_AT] & BYTE), Names.SERIAL_BYTES));
        Owner merchant = Owner.placedAt(packed, at + 1, Party.MERCHANT_FIELD_NUMBER, at + SALE_BYTES);
        into.add(FlatNotice.sent(merchant, epoch, sale), (int) INT.get(packed, at + CHECKSUM_AT));
        return from + (lengths & SHORT);
    }
}
