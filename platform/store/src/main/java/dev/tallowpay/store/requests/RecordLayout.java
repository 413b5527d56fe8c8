package dev.tallowpay.store.requests;

import static dev.tallowpay.rpc.wire.Puts.INT;
import static dev.tallowpay.rpc.wire.Puts.LONG;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Party;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A {@link FlatCheckout} as one command, with its fields at fixed places. Logs of formats 7 and 8 hold these records.
 *
 * <pre>
 * record   = preamble body
 * preamble = 0x7F searched_before:4 opening_credit:8 epoch:8
 * body     = 0x77 flags:1 party party key_row_hash:4 total:8 after_ms:6 key_bytes:2 request_id_bytes:1
 *            shopper's-id merchant's-id key shared [warrant warrant_bytes:1]
 * party    = id_bytes:1 slot:2 hash:4
 * </pre>
 *
 * Numbers are little-endian.
 */
final class RecordLayout {
    /** No protobuf message begins with either, so no caller's command does. */
    private static final byte MARK = 0x7F;

    static final byte BODY_MARK = 0x77;

    private static final int SEARCHED_AT = 1;
    private static final int OPENING_CREDIT_AT = SEARCHED_AT + Integer.BYTES;
    private static final int EPOCH_AT = OPENING_CREDIT_AT + Long.BYTES;
    static final int PREAMBLE_BYTES = EPOCH_AT + Long.BYTES;
    private static final int FLAGS_AT = PREAMBLE_BYTES + 1;
    private static final int SHOPPER_AT = FLAGS_AT + 1;
    private static final int MERCHANT_AT = SHOPPER_AT + Owner.PLACE_BYTES;
    private static final int KEY_ROW_AT = MERCHANT_AT + Owner.PLACE_BYTES;
    private static final int TOTAL_AT = KEY_ROW_AT + Integer.BYTES;
    private static final int AFTER_AT = TOTAL_AT + Long.BYTES;
    private static final int REQUEST_ID_AT = AFTER_AT + Long.BYTES;
    private static final int HEAD_BYTES = REQUEST_ID_AT + 1;

    /** The key's length has the rest of that word. */
    private static final int AFTER_BITS = 48;

    private RecordLayout() {}

    static boolean hasRoomFor(FlatCheckout checkout) {
        return checkout.key.length() >>> (Long.SIZE - AFTER_BITS) == 0
                && checkout.requestIdBytes >>> Byte.SIZE == 0
                && checkout.searchedBefore == (int) checkout.searchedBefore;
    }

    static int bytesOf(FlatCheckout checkout) {
        return HEAD_BYTES
                + checkout.shopper.idBytes()
                + checkout.merchant.idBytes()
                + checkout.key.length()
                + checkout.shared.length()
                + (checkout.warrant() == null ? 0 : checkout.warrantBytes.length() + 1);
    }

    static byte[] write(FlatCheckout checkout) {
        byte[] record = new byte[bytesOf(checkout)];
        record[0] = MARK;
        INT.set(record, SEARCHED_AT, (int) checkout.searchedBefore);
        LONG.set(record, OPENING_CREDIT_AT, checkout.openingCredit);
        LONG.set(record, EPOCH_AT, checkout.epoch);
        record[PREAMBLE_BYTES] = BODY_MARK;
        record[FLAGS_AT] = (byte) checkout.flags;
        checkout.shopper.putPlace(record, SHOPPER_AT);
        checkout.merchant.putPlace(record, MERCHANT_AT);
        INT.set(record, KEY_ROW_AT, checkout.keyRowHash);
        LONG.set(record, TOTAL_AT, checkout.total);
        LONG.set(record, AFTER_AT, checkout.afterMs | (long) checkout.key.length() << AFTER_BITS);
        record[REQUEST_ID_AT] = (byte) checkout.requestIdBytes;
        int keyAt = checkout.merchant.id().copyTo(record, checkout.shopper.id().copyTo(record, HEAD_BYTES));
        int sharedEnd = checkout.shared.copyTo(record, checkout.key.copyTo(record, keyAt));
        if (checkout.warrant() != null) {
            record[checkout.warrantBytes.copyTo(record, sharedEnd)] = (byte) checkout.warrantBytes.length();
        }
        return record;
    }

    static boolean isRecord(byte[] command) {
        return command.length > HEAD_BYTES && command[0] == MARK && command[PREAMBLE_BYTES] == BODY_MARK;
    }

    /** As {@link FlatCheckout#canTakePreambleOf}. */
    static boolean canTakePreambleOf(byte[] record, byte[] other) {
        return Arrays.equals(record, 0, EPOCH_AT, other, 0, EPOCH_AT)
                && ((long) LONG.get(record, EPOCH_AT) == 0) == ((long) LONG.get(other, EPOCH_AT) == 0);
    }

    /** A leader has checked it, and the log's checksums have kept it. So this checks only that it is whole. */
    static @Nullable FlatCheckout read(byte[] record) {
        FlatCheckout checkout = readHead(record);
        int merchantsId = HEAD_BYTES + Owner.idBytesAt(record, SHOPPER_AT);
        int keyAt = merchantsId + Owner.idBytesAt(record, MERCHANT_AT);
        int sharedAt = keyAt + (int) ((long) LONG.get(record, AFTER_AT) >>> AFTER_BITS);
        int warrantBytes = Byte.toUnsignedInt(record[record.length - 1]);
        int sharedEnd = checkout.has(FlatCheckout.HAS_WARRANT) ? record.length - 1 - warrantBytes : record.length;
        int detailsAt = sharedAt + FlatCheckout.DETAILS_AT;
        if ((checkout.flags & ~FlatCheckout.ALL_FLAGS) != 0
                || detailsAt > sharedEnd
                || record[sharedAt] != FlatCheckout.SERIAL_TAG
                || record[sharedAt + 1] != Names.SERIAL_BYTES) {
            return null;
        }
        checkout.shopper = Owner.placedAt(record, SHOPPER_AT, Party.SHOPPER_FIELD_NUMBER, HEAD_BYTES);
        checkout.merchant = Owner.placedAt(record, MERCHANT_AT, Party.MERCHANT_FIELD_NUMBER, merchantsId);
        checkout.key = new Span(record, keyAt, sharedAt - keyAt);
        checkout.serial = Arrays.copyOfRange(record, detailsAt - Names.SERIAL_BYTES, detailsAt);
        checkout.shared = new Span(record, sharedAt, sharedEnd - sharedAt);
        try {
            checkout.readExtras();
            if (checkout.has(FlatCheckout.HAS_WARRANT)) {
                checkout.readWarrant(new Span(record, sharedEnd, warrantBytes));
            }
            return checkout;
        } catch (InvalidRequest e) {
            return null;
        }
    }

    private static FlatCheckout readHead(byte[] record) {
        FlatCheckout checkout = new FlatCheckout();
        checkout.searchedBefore = (int) INT.get(record, SEARCHED_AT);
        checkout.openingCredit = (long) LONG.get(record, OPENING_CREDIT_AT);
        checkout.epoch = (long) LONG.get(record, EPOCH_AT);
        checkout.flags = record[FLAGS_AT];
        checkout.keyRowHash = (int) INT.get(record, KEY_ROW_AT);
        checkout.total = (long) LONG.get(record, TOTAL_AT);
        checkout.afterMs = (long) LONG.get(record, AFTER_AT) & ((1L << AFTER_BITS) - 1);
        checkout.requestIdBytes = Byte.toUnsignedInt(record[REQUEST_ID_AT]);
        return checkout;
    }
}
