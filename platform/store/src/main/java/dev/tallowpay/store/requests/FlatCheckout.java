package dev.tallowpay.store.requests;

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
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.api.v4.Warrant;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A valid checkout, with its hashes worked out and the bytes that go into its entries as they are. From format 7 a leader
 * logs it in place of the request. Until then each replica makes it for itself. See journal/logged-records.md.
 *
 * <p>Its fields are set by whoever reads it, and never after: {@link CheckoutRequest}, {@link RecordLayout} or {@link
 * PackedCheckouts}.
 */
public final class FlatCheckout {
    static final int NOT_SEARCHED = -1;

    static final int CLEARS_CART = 1;
    static final int HAS_EXTRAS = 2;
    static final int HAS_WARRANT = 4;
    static final int CLEARS_BOUGHT = 8;
    static final int ALL_FLAGS = CLEARS_CART | HAS_EXTRAS | HAS_WARRANT | CLEARS_BOUGHT;

    static final byte SERIAL_TAG = Entry.SERIAL_FIELD_NUMBER * Fields.TAG + Fields.BYTES;

    /** Among the shared fields, after the serial with its tag and length. */
    static final int DETAILS_AT = 2 + Names.SERIAL_BYTES;

    private static final byte[] NO_SERIAL = {};

    long searchedBefore = NOT_SEARCHED;
    long openingCredit;
    long epoch;
    long afterMs;
    long total;
    int flags;
    Owner shopper = Owner.NOBODY;
    Owner merchant = Owner.NOBODY;
    Span key = Span.EMPTY;

    /** They end the key. */
    int requestIdBytes;

    byte[] serial = NO_SERIAL;
    int keyRowHash;

    /** The fields of an {@link Entry} that both sides have. */
    Span shared = Span.EMPTY;

    CheckoutExtras extras = CheckoutExtras.NONE;
    Span warrantBytes = Span.EMPTY;
    private @Nullable FlatWarrant warrant;

    FlatCheckout() {}

    /**
     * Of a command of the log. Null for any other, for one whose key was recalled, and for one that is invalid or oddly
     * encoded. The writer is only scratch.
     */
    public static @Nullable FlatCheckout of(byte[] command, FieldWriter scratch) {
        if (RecordLayout.isRecord(command)) {
            return RecordLayout.read(command);
        }
        CheckoutRequest request = CheckoutRequest.of(command);
        FlatCheckout checkout = request == null ? null : request.finish(scratch);
        // Only what a leader of format 9 packed clears what was bought, so that replicas of earlier releases take the
        // same way.
        return checkout != null && RecordLayout.hasRoomFor(checkout) && !checkout.clearsBought() ? checkout : null;
    }

    /** Likewise of a caller's request, for a leader whose search covers the segments before this one. */
    public static @Nullable FlatCheckout ofRequest(byte[] sent, long searchedBefore, FieldWriter scratch) {
        CheckoutRequest request = CheckoutRequest.of(sent);
        if (request == null || !request.isAsSent()) {
            return null;
        }
        FlatCheckout checkout = request.finish(scratch);
        checkout.searchedBefore = searchedBefore;
        return RecordLayout.hasRoomFor(checkout) ? checkout : null;
    }

    /** From the shopper and the serial. */
    void hashKeyRow() {
        keyRowHash = StorageKeys.shortHash(StorageKeys.row(shopper.key(), RowKind.EXPIRING_KEY, Span.of(serial)));
    }

    /** From the flags and the shared fields. */
    void readExtras() {
        if (has(HAS_EXTRAS)) {
            extras = CheckoutExtras.in(shared);
        }
    }

    void readWarrant(Span bytes) {
        flags |= HAS_WARRANT;
        warrantBytes = bytes;
        warrant = FlatWarrant.read(bytes);
    }

    /** An epoch is drawn at random, so any will do. */
    boolean canTakePreambleOf(FlatCheckout other) {
        return searchedBefore == other.searchedBefore
                && openingCredit == other.openingCredit
                && (epoch == 0) == (other.epoch == 0);
    }

    /** As a command. It is made anew. */
    public byte[] record() {
        return RecordLayout.write(this);
    }

    public int recordBytes() {
        return RecordLayout.bytesOf(this);
    }

    public Checkout toCheckout() {
        Entry entry = Fields.parse(Entry.parser(), shared.toByteArray());
        Checkout.Builder checkout = Checkout.newBuilder()
                .setMerchant(merchant.id().text())
                .addAllLines(entry.getLinesList())
                .setReference(entry.getReference())
                .setHoldS(entry.getHoldS())
                .setClearCart(clearsCart())
                .setClearBought(clearsBought())
                .setReservation(entry.getReservation());
        if (entry.hasTerms()) {
            checkout.setTerms(entry.getTerms());
        }
        return checkout.build();
    }

    /** The same as a message, for one that is not simply paid, and for whoever else reads a log. */
    Request toRequest() {
        Write.Builder write = Write.newBuilder()
                .setOwner(Names.shopper(shopper.id().text()))
                .setKey(parseKey())
                .setCheckout(toCheckout())
                .setEpoch(epoch());
        if (warrant != null) {
            write.setWarrant(Fields.parse(Warrant.parser(), warrantBytes.toByteArray()));
        }
        Request.Builder request = Request.newBuilder()
                .setOpeningCredit(openingCredit())
                .setAfterMs(afterMs())
                .setCommand(Command.newBuilder().setWrite(write));
        searchedBefore().ifPresent(request::setSearchedBefore);
        return request.build();
    }

    public long openingCredit() {
        return openingCredit;
    }

    public long afterMs() {
        return afterMs;
    }

    public boolean anySku(Predicate<Span> test) {
        Fields in = new Fields(details());
        while (in.has(Entry.LINES_FIELD_NUMBER)) {
            if (test.test(FieldReader.spanOf(in.bytes(), OrderLine.SKU_FIELD_NUMBER))) {
                return true;
            }
        }
        return false;
    }

    public OptionalLong searchedBefore() {
        return searchedBefore == NOT_SEARCHED ? OptionalLong.empty() : OptionalLong.of(searchedBefore);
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
        return StorageKeys.spread(keyRowHash);
    }

    public long total() {
        return total;
    }

    /** The earliest that has all its fields. */
    public int format() {
        if (clearsBought()) {
            return KnownCommands.PACKED_LOG_FORMAT;
        }
        if (warrant != null) {
            return KnownCommands.WARRANT_FORMAT;
        }
        return terms().exist() ? KnownCommands.MARKET_FORMAT : KnownCommands.BASE_FORMAT;
    }

    public boolean clearsCart() {
        return has(CLEARS_CART);
    }

    public boolean clearsBought() {
        return has(CLEARS_BOUGHT);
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
        return epoch;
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
                extras.beforeTerms(shared),
                extras.holdS(),
                reservation(),
                0,
                terms(),
                key,
                serial);
    }

    /** The {@link Answer} once it is applied. */
    public byte[] answer(FieldWriter out, long timeMs) {
        Span requestId = key.skip(key.length() - requestIdBytes);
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

    /** The shared fields after the serial. */
    Span details() {
        return shared.skip(DETAILS_AT);
    }

    boolean has(int flag) {
        return (flags & flag) != 0;
    }
}
