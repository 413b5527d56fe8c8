package dev.tallowpay.store.requests;

import static dev.tallowpay.rpc.wire.Puts.INT;
import static dev.tallowpay.rpc.wire.Puts.LONG;

import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Checkout;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Decision;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.OrderLine;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.api.v4.Warrant;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A valid checkout as one record, with its fields at fixed places and its hashes worked out. From format 7 a leader logs
 * it in place of the request. Until then each replica makes it for itself. See journal/logged-records.md.
 *
 * <pre>
 * record   = preamble body
 * preamble = 0x7F searched_before:4 opening_credit:8 epoch:8
 * body     = 0x77 flags:1 party party key_row_hash:4 total:8 after_ms:6 key_bytes:2 request_id_bytes:1
 *            shopper's-id merchant's-id key shared [warrant warrant_bytes:1]
 * party    = id_bytes:1 slot:2 hash:4
 * </pre>
 *
 * Numbers are little-endian. The key and the shared fields of an {@link Entry} go into the entries as they are.
 */
public final class FlatCheckout {
    static final int NOT_SEARCHED = -1;

    /** No protobuf message begins with either, so no caller's command does. */
    private static final byte MARK = 0x7F;

    static final byte BODY_MARK = 0x77;

    private static final int CLEARS_CART = 1;
    private static final int HAS_EXTRAS = 2;
    private static final int HAS_WARRANT = 4;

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
    private static final Span HEAD = Span.of(new byte[REQUEST_ID_AT + 1]);

    private static final Span ONE_BYTE = Span.of(new byte[1]);

    /** The key's length has the rest of that word. */
    private static final int AFTER_BITS = 48;

    /** Among the shared fields, after its tag and length. */
    private static final int SERIAL_AT = 2;

    private final byte[] record;
    private final Owner shopper;
    private final Owner merchant;
    private final Span key;
    private final byte[] serial = new byte[Names.SERIAL_BYTES];
    private final CheckoutExtras extras;
    private final @Nullable FlatWarrant warrant;

    private FlatCheckout(byte[] record, Owner shopper, Owner merchant, int keyAt, CheckoutExtras extras) {
        this.record = record;
        this.shopper = shopper;
        this.merchant = merchant;
        this.extras = extras;
        warrant = hasWarrant(record) ? FlatWarrant.read(warrantIn(record)) : null;
        key = new Span(record, keyAt, keyBytes(record));
        System.arraycopy(record, keyAt + key.length() + SERIAL_AT, serial, 0, Names.SERIAL_BYTES);
    }

    /**
     * Of a command of the log. Null for any other, for one whose key was recalled, and for one that is invalid or oddly
     * encoded. The writer is only scratch.
     */
    public static @Nullable FlatCheckout of(byte[] command, FieldWriter scratch) {
        if (isRecord(command)) {
            return read(command);
        }
        CheckoutRequest request = CheckoutRequest.of(command);
        return request == null ? null : write(request, request.searchedBefore, scratch);
    }

    /** Likewise of a caller's request, for a leader whose search covers the segments before this one. */
    public static @Nullable FlatCheckout ofRequest(byte[] sent, long searchedBefore, FieldWriter scratch) {
        CheckoutRequest request = CheckoutRequest.of(sent);
        return request == null || !request.isAsSent() ? null : write(request, searchedBefore, scratch);
    }

    static boolean isRecord(byte[] command) {
        return command.length > HEAD.length() && command[0] == MARK && command[PREAMBLE_BYTES] == BODY_MARK;
    }

    /** An epoch is drawn at random, so any will do. */
    static boolean canTakePreambleOf(byte[] record, byte[] other) {
        return Arrays.equals(record, 0, EPOCH_AT, other, 0, EPOCH_AT)
                && ((long) LONG.get(record, EPOCH_AT) == 0) == ((long) LONG.get(other, EPOCH_AT) == 0);
    }

    /** A leader has checked it, and the log's checksums have kept it. So this checks only that it is whole. */
    static @Nullable FlatCheckout read(byte[] record) {
        if ((record[FLAGS_AT] & ~(CLEARS_CART | HAS_EXTRAS | HAS_WARRANT)) != 0) {
            return null;
        }
        int merchantsId = HEAD.length() + Owner.idBytesAt(record, SHOPPER_AT);
        int keyAt = merchantsId + Owner.idBytesAt(record, MERCHANT_AT);
        int sharedAt = keyAt + keyBytes(record);
        if (sharedAt + SERIAL_AT + Names.SERIAL_BYTES > sharedEnd(record)
                || record[sharedAt] != Entry.SERIAL_FIELD_NUMBER * Fields.TAG + Fields.BYTES
                || record[sharedAt + 1] != Names.SERIAL_BYTES) {
            return null;
        }
        try {
            return new FlatCheckout(
                    record,
                    Owner.placedAt(record, SHOPPER_AT, Party.SHOPPER_FIELD_NUMBER, HEAD.length()),
                    Owner.placedAt(record, MERCHANT_AT, Party.MERCHANT_FIELD_NUMBER, merchantsId),
                    keyAt,
                    (record[FLAGS_AT] & HAS_EXTRAS) == 0
                            ? CheckoutExtras.NONE
                            : CheckoutExtras.in(new Span(record, sharedAt, sharedEnd(record) - sharedAt)));
        } catch (InvalidRequest e) {
            return null;
        }
    }

    private static @Nullable FlatCheckout write(CheckoutRequest request, long searchedBefore, FieldWriter out) {
        if (request.key.length() >>> (Long.SIZE - AFTER_BITS) != 0
                || request.requestId.length() >>> Byte.SIZE != 0
                || searchedBefore != (int) searchedBefore) {
            return null;
        }
        byte[] serial = request.serial();
        int keyAt = out.fields(HEAD)
                .fields(request.shopper.id())
                .fields(request.merchant.id())
                .size();
        request.writeShared(out.fields(request.key), serial);
        Span warrant = request.warrant;
        byte[] record = (warrant == null ? out : out.fields(warrant).fields(ONE_BYTE)).finish();
        record[0] = MARK;
        record[PREAMBLE_BYTES] = BODY_MARK;
        record[FLAGS_AT] = (byte) ((request.clearsCart ? CLEARS_CART : 0) | (request.extras.exist() ? HAS_EXTRAS : 0));
        if (warrant != null) {
            record[FLAGS_AT] |= HAS_WARRANT;
            record[record.length - 1] = (byte) warrant.length();
        }
        request.shopper.putPlace(record, SHOPPER_AT);
        request.merchant.putPlace(record, MERCHANT_AT);
        byte[] keyRow = StorageKeys.row(request.shopper.key(), RowKind.EXPIRING_KEY, Span.of(serial));
        INT.set(record, KEY_ROW_AT, StorageKeys.shortHash(keyRow));
        INT.set(record, SEARCHED_AT, (int) searchedBefore);
        LONG.set(record, TOTAL_AT, request.total);
        LONG.set(record, OPENING_CREDIT_AT, request.openingCredit);
        LONG.set(record, EPOCH_AT, request.epoch);
        LONG.set(record, AFTER_AT, request.afterMs | (long) request.key.length() << AFTER_BITS);
        record[REQUEST_ID_AT] = (byte) request.requestId.length();
        return new FlatCheckout(record, request.shopper, request.merchant, keyAt, request.extras);
    }

    /** As a log of format 7 holds it. */
    public byte[] record() {
        return record;
    }

    /** The same as a message, for one that is not simply paid, and for whoever else reads a log. */
    Request toRequest() {
        Entry shared = Fields.parse(Entry.parser(), shared().toByteArray());
        Checkout.Builder checkout = Checkout.newBuilder()
                .setMerchant(merchant.id().text())
                .addAllLines(shared.getLinesList())
                .setReference(shared.getReference())
                .setHoldS(shared.getHoldS())
                .setClearCart(clearsCart())
                .setReservation(shared.getReservation());
        if (shared.hasTerms()) {
            checkout.setTerms(shared.getTerms());
        }
        Write.Builder write = Write.newBuilder()
                .setOwner(Names.shopper(shopper.id().text()))
                .setKey(parseKey())
                .setCheckout(checkout)
                .setEpoch(epoch());
        if (warrant != null) {
            write.setWarrant(Fields.parse(Warrant.parser(), warrantIn(record).toByteArray()));
        }
        Request.Builder request = Request.newBuilder()
                .setOpeningCredit(openingCredit())
                .setAfterMs(afterMs())
                .setCommand(Command.newBuilder().setWrite(write));
        searchedBefore().ifPresent(request::setSearchedBefore);
        return request.build();
    }

    public long openingCredit() {
        return (long) LONG.get(record, OPENING_CREDIT_AT);
    }

    public long afterMs() {
        return (long) LONG.get(record, AFTER_AT) & ((1L << AFTER_BITS) - 1);
    }

    public boolean anySku(Predicate<Span> test) {
        Fields in = new Fields(shared().skip(SERIAL_AT + Names.SERIAL_BYTES));
        while (in.has(Entry.LINES_FIELD_NUMBER)) {
            if (test.test(FieldReader.spanOf(in.bytes(), OrderLine.SKU_FIELD_NUMBER))) {
                return true;
            }
        }
        return false;
    }

    public OptionalLong searchedBefore() {
        int before = (int) INT.get(record, SEARCHED_AT);
        return before == NOT_SEARCHED ? OptionalLong.empty() : OptionalLong.of(before);
    }

    /** Its {@linkplain StorageKeys#owner key}, like the merchant's. */
    public byte[] shopper() {
        return shopper.key();
    }

    public byte[] merchant() {
        return merchant.key();
    }

    public Owner payer() {
        return shopper;
    }

    public Owner payee() {
        return merchant;
    }

    public Text keyText() {
        return parseKey().getText();
    }

    public byte[] serial() {
        return serial;
    }

    /** The {@link StorageKeys#hash} of the row that its key would have if an edit had used it. */
    public long keyRowHash() {
        return StorageKeys.spread((int) INT.get(record, KEY_ROW_AT));
    }

    public long total() {
        return (long) LONG.get(record, TOTAL_AT);
    }

    /** The earliest that has all its fields. */
    public int format() {
        if (warrant != null) {
            return KnownCommands.WARRANT_FORMAT;
        }
        return terms().exist() ? KnownCommands.MARKET_FORMAT : KnownCommands.BASE_FORMAT;
    }

    public boolean clearsCart() {
        return (record[FLAGS_AT] & CLEARS_CART) != 0;
    }

    public long reservation() {
        return extras.reservation();
    }

    public FlatTerms terms() {
        return extras.terms();
    }

    public @Nullable FlatWarrant warrant() {
        return warrant;
    }

    public long epoch() {
        return (long) LONG.get(record, EPOCH_AT);
    }

    public Movement movement() {
        return new Movement(
                Entry.Kind.ORDER_VALUE,
                merchant,
                null,
                terms().card() ? 0 : -total(),
                0,
                0,
                Span.of(serial),
                extras.beforeTerms(shared()),
                extras.holdS(),
                reservation(),
                0,
                terms(),
                key,
                serial);
    }

    /** The {@link Answer} once it is applied. */
    public byte[] answer(FieldWriter out, long timeMs) {
        Span requestId = key.skip(key.length() - Byte.toUnsignedInt(record[REQUEST_ID_AT]));
        return out.integer(Answer.TIME_MS_FIELD_NUMBER, timeMs)
                .begin(Answer.DECISION_FIELD_NUMBER)
                .presentSpan(Decision.REQUEST_ID_FIELD_NUMBER, requestId)
                .presentSpan(Decision.APPLIED_FIELD_NUMBER, Span.EMPTY)
                .end()
                .finish();
    }

    private Key parseKey() {
        return Fields.parse(Key.parser(), key.toByteArray());
    }

    private Span shared() {
        int at = key.offset() + key.length();
        return new Span(record, at, sharedEnd(record) - at);
    }

    private static boolean hasWarrant(byte[] record) {
        return (record[FLAGS_AT] & HAS_WARRANT) != 0;
    }

    private static int sharedEnd(byte[] record) {
        return hasWarrant(record) ? record.length - 1 - Byte.toUnsignedInt(record[record.length - 1]) : record.length;
    }

    private static Span warrantIn(byte[] record) {
        return new Span(record, sharedEnd(record), Byte.toUnsignedInt(record[record.length - 1]));
    }

    private static int keyBytes(byte[] record) {
        return (int) ((long) LONG.get(record, AFTER_AT) >>> AFTER_BITS);
    }
}
