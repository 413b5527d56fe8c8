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
import dev.tallowpay.store.table.StorageKeys;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A valid checkout as one {@linkplain RecordLayout record}, with its fields at fixed places and its hashes worked out. From
 * format 7 a leader logs it in place of the request. Until then each replica makes it for itself. See
 * journal/logged-records.md.
 */
public final class FlatCheckout {
    private final byte[] record;
    private final Owner shopper;
    private final Owner merchant;
    private final byte[] serial;
    private final CheckoutExtras extras;
    private final @Nullable FlatWarrant warrant;

    private FlatCheckout(byte[] record, Owner shopper, Owner merchant, byte[] serial) {
        this.record = record;
        this.shopper = shopper;
        this.merchant = merchant;
        this.serial = serial;
        extras = has(RecordLayout.HAS_EXTRAS) ? CheckoutExtras.in(shared()) : CheckoutExtras.NONE;
        warrant = has(RecordLayout.HAS_WARRANT) ? FlatWarrant.read(RecordLayout.warrant(record)) : null;
    }

    /**
     * Of a command of the log. Null for any other, for one whose key was recalled, and for one that is invalid or oddly
     * encoded. The writer is only scratch.
     */
    public static @Nullable FlatCheckout of(byte[] command, FieldWriter scratch) {
        if (RecordLayout.isRecord(command)) {
            return read(command);
        }
        CheckoutRequest request = CheckoutRequest.of(command);
        // Only a record of format 9 clears what was bought, so that replicas of earlier releases take the same way.
        return request == null || request.clearsBought() ? null : ifItFits(request.draft(scratch));
    }

    /** Likewise of a caller's request, for a leader whose search covers the segments before this one. */
    public static @Nullable FlatCheckout ofRequest(byte[] sent, long searchedBefore, FieldWriter scratch) {
        CheckoutRequest request = CheckoutRequest.of(sent);
        if (request == null || !request.isAsSent()) {
            return null;
        }
        RecordLayout.Draft draft = request.draft(scratch);
        draft.searchedBefore = searchedBefore;
        return ifItFits(draft);
    }

    private static @Nullable FlatCheckout ifItFits(RecordLayout.Draft draft) {
        return draft.fits() ? of(draft) : null;
    }

    static FlatCheckout of(RecordLayout.Draft draft) {
        return new FlatCheckout(RecordLayout.write(draft), draft.shopper, draft.merchant, draft.serial);
    }

    /** Null unless the record is whole. */
    static @Nullable FlatCheckout read(byte[] record) {
        if (!RecordLayout.isWhole(record)) {
            return null;
        }
        try {
            return new FlatCheckout(
                    record,
                    RecordLayout.shopper(record),
                    RecordLayout.merchant(record),
                    RecordLayout.serial(record).toByteArray());
        } catch (InvalidRequest e) {
            return null;
        }
    }

    /** As a command. */
    public byte[] record() {
        return record;
    }

    public Checkout toCheckout() {
        Entry shared = Fields.parse(Entry.parser(), shared().toByteArray());
        Checkout.Builder checkout = Checkout.newBuilder()
                .setMerchant(merchant.id().text())
                .addAllLines(shared.getLinesList())
                .setReference(shared.getReference())
                .setHoldS(shared.getHoldS())
                .setClearCart(clearsCart())
                .setClearBought(clearsBought())
                .setReservation(shared.getReservation());
        if (shared.hasTerms()) {
            checkout.setTerms(shared.getTerms());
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
            write.setWarrant(
                    Fields.parse(Warrant.parser(), RecordLayout.warrant(record).toByteArray()));
        }
        Request.Builder request = Request.newBuilder()
                .setOpeningCredit(openingCredit())
                .setAfterMs(afterMs())
                .setCommand(Command.newBuilder().setWrite(write));
        searchedBefore().ifPresent(request::setSearchedBefore);
        return request.build();
    }

    public long openingCredit() {
        return RecordLayout.openingCredit(record);
    }

    public long afterMs() {
        return RecordLayout.afterMs(record);
    }

    public boolean anySku(Predicate<Span> test) {
        Fields in = new Fields(RecordLayout.details(record));
        while (in.has(Entry.LINES_FIELD_NUMBER)) {
            if (test.test(FieldReader.spanOf(in.bytes(), OrderLine.SKU_FIELD_NUMBER))) {
                return true;
            }
        }
        return false;
    }

    public OptionalLong searchedBefore() {
        int before = RecordLayout.searchedBefore(record);
        return before == RecordLayout.NOT_SEARCHED ? OptionalLong.empty() : OptionalLong.of(before);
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
        return StorageKeys.spread(RecordLayout.keyRowHash(record));
    }

    public long total() {
        return RecordLayout.total(record);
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
        return has(RecordLayout.CLEARS_CART);
    }

    public boolean clearsBought() {
        return has(RecordLayout.CLEARS_BOUGHT);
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
        return RecordLayout.epoch(record);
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
                key(),
                serial);
    }

    /** The {@link Answer} once it is applied. */
    public byte[] answer(FieldWriter out, long timeMs) {
        Span key = key();
        Span requestId = key.skip(key.length() - RecordLayout.requestIdBytes(record));
        return out.integer(Answer.TIME_MS_FIELD_NUMBER, timeMs)
                .begin(Answer.DECISION_FIELD_NUMBER)
                .presentSpan(Decision.REQUEST_ID_FIELD_NUMBER, requestId)
                .presentSpan(Decision.APPLIED_FIELD_NUMBER, Span.EMPTY)
                .end()
                .finish();
    }

    private Key parseKey() {
        return Fields.parse(Key.parser(), key().toByteArray());
    }

    private Span key() {
        return RecordLayout.key(record);
    }

    private Span shared() {
        return RecordLayout.shared(record);
    }

    private boolean has(int flag) {
        return RecordLayout.has(record, flag);
    }
}
