package dev.tallowpay.store.requests;

import static dev.tallowpay.rpc.wire.Puts.INT;
import static dev.tallowpay.rpc.wire.Puts.LONG;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;

/**
 * Where the record of a {@link FlatCheckout} has its fields. Logs of formats 7 and 8 hold these bytes.
 *
 * <pre>
 * record   = preamble body
 * preamble = 0x7F searched_before:4 opening_credit:8 epoch:8
 * body     = 0x77 flags:1 party party key_row_hash:4 total:8 after_ms:6 key_bytes:2 request_id_bytes:1
 *            shopper's-id merchant's-id key shared [warrant warrant_bytes:1]
 * party    = id_bytes:1 slot:2 hash:4
 * shared   = serial's-field details
 * </pre>
 *
 * Numbers are little-endian. The key and the shared fields of an {@link Entry} go into the entries as they are.
 */
final class RecordLayout {
    static final int NOT_SEARCHED = -1;

    static final int CLEARS_CART = 1;
    static final int HAS_EXTRAS = 2;
    static final int HAS_WARRANT = 4;
    static final int CLEARS_BOUGHT = 8;
    static final int ALL_FLAGS = CLEARS_CART | HAS_EXTRAS | HAS_WARRANT | CLEARS_BOUGHT;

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

    private static final byte SERIAL_TAG = Entry.SERIAL_FIELD_NUMBER * Fields.TAG + Fields.BYTES;

    /** Among the shared fields, after its tag and length. */
    private static final int SERIAL_AT = 2;

    private static final int DETAILS_AT = SERIAL_AT + Names.SERIAL_BYTES;

    private RecordLayout() {}

    /** All that a record is made of. Its users fill it again for each. */
    static final class Draft {
        long searchedBefore = NOT_SEARCHED;
        long openingCredit;
        long epoch;
        int flags;
        Owner shopper = Owner.NOBODY;
        Owner merchant = Owner.NOBODY;
        long total;
        long afterMs;
        Span key = Span.EMPTY;
        int requestIdBytes;
        byte[] serial = {};
        Span details = Span.EMPTY;

        /** Only if the flags say so. */
        Span warrant = Span.EMPTY;

        boolean fits() {
            return key.length() >>> (Long.SIZE - AFTER_BITS) == 0
                    && requestIdBytes >>> Byte.SIZE == 0
                    && searchedBefore == (int) searchedBefore;
        }
    }

    static byte[] write(Draft draft) {
        int keyAt = HEAD_BYTES + draft.shopper.idBytes() + draft.merchant.idBytes();
        int sharedAt = keyAt + draft.key.length();
        int sharedEnd = sharedAt + DETAILS_AT + draft.details.length();
        boolean warranted = (draft.flags & HAS_WARRANT) != 0;
        byte[] record = new byte[warranted ? sharedEnd + draft.warrant.length() + 1 : sharedEnd];
        writeHead(record, draft);
        draft.merchant.id().copyTo(record, draft.shopper.id().copyTo(record, HEAD_BYTES));
        draft.key.copyTo(record, keyAt);
        record[sharedAt] = SERIAL_TAG;
        record[sharedAt + 1] = Names.SERIAL_BYTES;
        System.arraycopy(draft.serial, 0, record, sharedAt + SERIAL_AT, Names.SERIAL_BYTES);
        draft.details.copyTo(record, sharedAt + DETAILS_AT);
        if (warranted) {
            record[draft.warrant.copyTo(record, sharedEnd)] = (byte) draft.warrant.length();
        }
        return record;
    }

    private static void writeHead(byte[] record, Draft draft) {
        record[0] = MARK;
        INT.set(record, SEARCHED_AT, (int) draft.searchedBefore);
        LONG.set(record, OPENING_CREDIT_AT, draft.openingCredit);
        LONG.set(record, EPOCH_AT, draft.epoch);
        record[PREAMBLE_BYTES] = BODY_MARK;
        record[FLAGS_AT] = (byte) draft.flags;
        draft.shopper.putPlace(record, SHOPPER_AT);
        draft.merchant.putPlace(record, MERCHANT_AT);
        byte[] keyRow = StorageKeys.row(draft.shopper.key(), RowKind.EXPIRING_KEY, Span.of(draft.serial));
        INT.set(record, KEY_ROW_AT, StorageKeys.shortHash(keyRow));
        LONG.set(record, TOTAL_AT, draft.total);
        LONG.set(record, AFTER_AT, draft.afterMs | (long) draft.key.length() << AFTER_BITS);
        record[REQUEST_ID_AT] = (byte) draft.requestIdBytes;
    }

    static boolean isRecord(byte[] command) {
        return command.length > HEAD_BYTES && command[0] == MARK && command[PREAMBLE_BYTES] == BODY_MARK;
    }

    /** A leader has checked it, and the log's checksums have kept it. So this checks no more. */
    static boolean isWhole(byte[] record) {
        int sharedAt = sharedAt(record);
        return (flags(record) & ~ALL_FLAGS) == 0
                && sharedAt + DETAILS_AT <= sharedEnd(record)
                && record[sharedAt] == SERIAL_TAG
                && record[sharedAt + 1] == Names.SERIAL_BYTES;
    }

    /** An epoch is drawn at random, so any will do. */
    static boolean canTakePreambleOf(byte[] record, byte[] other) {
        return searchedBefore(record) == searchedBefore(other)
                && openingCredit(record) == openingCredit(other)
                && (epoch(record) == 0) == (epoch(other) == 0);
    }

    static int searchedBefore(byte[] record) {
        return (int) INT.get(record, SEARCHED_AT);
    }

    static long openingCredit(byte[] record) {
        return (long) LONG.get(record, OPENING_CREDIT_AT);
    }

    static long epoch(byte[] record) {
        return (long) LONG.get(record, EPOCH_AT);
    }

    static int flags(byte[] record) {
        return record[FLAGS_AT];
    }

    static boolean has(byte[] record, int flag) {
        return (record[FLAGS_AT] & flag) != 0;
    }

    static Owner shopper(byte[] record) {
        return Owner.placedAt(record, SHOPPER_AT, Party.SHOPPER_FIELD_NUMBER, HEAD_BYTES);
    }

    static Owner merchant(byte[] record) {
        return Owner.placedAt(record, MERCHANT_AT, Party.MERCHANT_FIELD_NUMBER, merchantsIdAt(record));
    }

    static Span shoppersId(byte[] record) {
        return new Span(record, HEAD_BYTES, Owner.idBytesAt(record, SHOPPER_AT));
    }

    static Span merchantsId(byte[] record) {
        return new Span(record, merchantsIdAt(record), Owner.idBytesAt(record, MERCHANT_AT));
    }

    static int keyRowHash(byte[] record) {
        return (int) INT.get(record, KEY_ROW_AT);
    }

    static long total(byte[] record) {
        return (long) LONG.get(record, TOTAL_AT);
    }

    static long afterMs(byte[] record) {
        return (long) LONG.get(record, AFTER_AT) & ((1L << AFTER_BITS) - 1);
    }

    static Span key(byte[] record) {
        return new Span(record, keyAt(record), keyBytes(record));
    }

    /** They end the key. */
    static int requestIdBytes(byte[] record) {
        return Byte.toUnsignedInt(record[REQUEST_ID_AT]);
    }

    static Span shared(byte[] record) {
        int at = sharedAt(record);
        return new Span(record, at, sharedEnd(record) - at);
    }

    static Span serial(byte[] record) {
        return new Span(record, sharedAt(record) + SERIAL_AT, Names.SERIAL_BYTES);
    }

    static Span details(byte[] record) {
        int at = sharedAt(record) + DETAILS_AT;
        return new Span(record, at, sharedEnd(record) - at);
    }

    static Span warrant(byte[] record) {
        return new Span(record, sharedEnd(record), Byte.toUnsignedInt(record[record.length - 1]));
    }

    private static int merchantsIdAt(byte[] record) {
        return HEAD_BYTES + Owner.idBytesAt(record, SHOPPER_AT);
    }

    private static int keyAt(byte[] record) {
        return merchantsIdAt(record) + Owner.idBytesAt(record, MERCHANT_AT);
    }

    private static int keyBytes(byte[] record) {
        return (int) ((long) LONG.get(record, AFTER_AT) >>> AFTER_BITS);
    }

    private static int sharedAt(byte[] record) {
        return keyAt(record) + keyBytes(record);
    }

    private static int sharedEnd(byte[] record) {
        return has(record, HAS_WARRANT)
                ? record.length - 1 - Byte.toUnsignedInt(record[record.length - 1])
                : record.length;
    }
}
