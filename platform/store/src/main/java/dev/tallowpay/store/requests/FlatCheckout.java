package dev.tallowpay.store.requests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.StoreLimits;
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
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.format.KnownCommands;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A valid request for a {@link Checkout}, read where it lies. Its lines and its key go into its entries as they are. */
public final class FlatCheckout {
    private static final byte[] NONE = {};
    private static final long NOT_SEARCHED = -1;

    private long openingCredit;
    private long afterMs;
    private long searchedBefore = NOT_SEARCHED;
    private Owner shopper = Owner.NOBODY;
    private Owner merchant = Owner.NOBODY;
    private Span key = Span.EMPTY;
    private Span requestId = Span.EMPTY;
    private byte[] serial = NONE;

    /** The checkout's fields from its first line on. */
    private Span lines = Span.EMPTY;

    private Span reference = Span.EMPTY;
    private long total;
    private long holdS;
    private boolean clearsCart;
    private long reservation;
    private FlatTerms terms = FlatTerms.NONE;
    private long epoch;

    private FlatCheckout() {}

    /** Null for any other request, for one whose key was recalled, and for one that is invalid or oddly encoded. */
    public static @Nullable FlatCheckout of(byte[] request) {
        try {
            FlatCheckout checkout = new FlatCheckout();
            return checkout.readRequest(new Fields(Span.of(request))) ? checkout : null;
        } catch (InvalidRequest e) {
            return null;
        }
    }

    public long openingCredit() {
        return openingCredit;
    }

    public long afterMs() {
        return afterMs;
    }

    public boolean anySku(Predicate<Span> test) {
        for (Fields in = new Fields(lines); in.has(Checkout.LINES_FIELD_NUMBER); ) {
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
        return Fields.parse(Key.parser(), key.toByteArray()).getText();
    }

    public byte[] serial() {
        if (serial.length != Names.SERIAL_BYTES) {
            serial = Names.serialOfSpelling(spelling());
        }
        return serial;
    }

    public long total() {
        return total;
    }

    /** The earliest that has all its fields. */
    public int format() {
        return terms.exist() ? KnownCommands.MARKET_FORMAT : KnownCommands.BASE_FORMAT;
    }

    public boolean clearsCart() {
        return clearsCart;
    }

    public long reservation() {
        return reservation;
    }

    public long epoch() {
        return epoch;
    }

    /** It is good until the writer is used again. */
    public Movement movement(FieldWriter out) {
        Span ownSerial = Span.of(serial());
        out.span(Entry.SERIAL_FIELD_NUMBER, ownSerial);
        for (Fields in = new Fields(lines); in.has(Checkout.LINES_FIELD_NUMBER); ) {
            out.presentSpan(Entry.LINES_FIELD_NUMBER, in.bytes());
        }
        Span details = out.span(Entry.REFERENCE_FIELD_NUMBER, reference)
                .integer(Entry.HOLD_S_FIELD_NUMBER, holdS)
                .integer(Entry.RESERVATION_FIELD_NUMBER, reservation)
                .lend();
        long change = terms.card() ? 0 : -total;
        return new Movement(
                Entry.Kind.ORDER_VALUE,
                merchant,
                null,
                change,
                0,
                0,
                ownSerial,
                details,
                holdS,
                reservation,
                0,
                terms,
                key,
                serial);
    }

    /** The {@link Answer} once it is applied. */
    public byte[] answer(FieldWriter out, long timeMs) {
        return out.integer(Answer.TIME_MS_FIELD_NUMBER, timeMs)
                .begin(Answer.DECISION_FIELD_NUMBER)
                .presentSpan(Decision.REQUEST_ID_FIELD_NUMBER, requestId)
                .presentSpan(Decision.APPLIED_FIELD_NUMBER, Span.EMPTY)
                .end()
                .finish();
    }

    private boolean readRequest(Fields in) {
        openingCredit = RequestChecks.checkAmount(in.number(Request.OPENING_CREDIT_FIELD_NUMBER));
        afterMs = RequestChecks.checkTime(in.number(Request.AFTER_MS_FIELD_NUMBER));
        if (!in.has(Request.COMMAND_FIELD_NUMBER)) {
            return false;
        }
        int outer = in.enter();
        if (in.restBytes() > StoreLimits.REQUEST_BYTES || !in.has(Command.WRITE_FIELD_NUMBER) || !readWrite(in)) {
            return false;
        }
        in.leave(outer);
        if (in.hasNumber(Request.SEARCHED_BEFORE_FIELD_NUMBER)) {
            searchedBefore = in.number();
            Fields.check(searchedBefore != NOT_SEARCHED);
        }
        if (in.has(Request.SERIAL_FIELD_NUMBER)) {
            serial = in.bytes().toByteArray();
        }
        return in.isAtEnd();
    }

    private boolean readWrite(Fields in) {
        int outer = in.enter();
        Fields.check(in.has(Write.OWNER_FIELD_NUMBER));
        shopper = Parties.ownerIn(in);
        Fields.check(in.has(Write.KEY_FIELD_NUMBER));
        readKey(in);
        if (shopper.role() != Party.SHOPPER_FIELD_NUMBER || !in.has(Write.CHECKOUT_FIELD_NUMBER)) {
            return false;
        }
        readCheckout(in);
        epoch = in.fixed(Write.EPOCH_FIELD_NUMBER);
        in.leave(outer);
        return true;
    }

    private void readKey(Fields in) {
        int outer = in.enter();
        key = in.rest();
        Fields.check(in.has(Key.TEXT_FIELD_NUMBER));
        checkText(in);
        if (in.has(Key.FINGERPRINT_FIELD_NUMBER)) {
            in.skip();
        }
        if (in.has(Key.REQUEST_ID_FIELD_NUMBER)) {
            requestId = checkText(in);
        }
        in.leave(outer);
    }

    /** Returns the {@link Text}. */
    private static Span checkText(Fields in) {
        int outer = in.enter();
        Span text = in.rest();
        if (in.has(Text.UUID_FIELD_NUMBER)) {
            Fields.check(in.skip() == RequestChecks.UUID_BYTES);
        } else if (in.has(Text.BASE64URL_FIELD_NUMBER)) {
            in.skip();
        } else {
            Fields.check(in.has(Text.UTF8_FIELD_NUMBER));
            in.skipText();
        }
        in.leave(outer);
        return text;
    }

    /** As {@link Names#spell} does, in UTF-8. */
    private byte[] spelling() {
        Fields text = new Fields(FieldReader.spanOf(key, Key.TEXT_FIELD_NUMBER));
        if (text.has(Text.UUID_FIELD_NUMBER)) {
            Span uuid = text.bytes();
            ByteBuffer bits = ByteBuffer.wrap(uuid.array(), uuid.offset(), uuid.length());
            return new UUID(bits.getLong(), bits.getLong()).toString().getBytes(ISO_8859_1);
        }
        if (text.has(Text.BASE64URL_FIELD_NUMBER)) {
            return Base64.getUrlEncoder().encode(text.bytes().toByteArray());
        }
        Fields.check(text.has(Text.UTF8_FIELD_NUMBER));
        return text.bytes().toByteArray();
    }

    private void readCheckout(Fields in) {
        int outer = in.enter();
        Fields.check(in.has(Checkout.MERCHANT_FIELD_NUMBER));
        merchant = Parties.ownerOf(Party.MERCHANT_FIELD_NUMBER, in.text());
        lines = in.rest();
        while (in.has(Checkout.LINES_FIELD_NUMBER)) {
            total = RequestChecks.checkAmount(total + amountOf(in));
        }
        if (in.has(Checkout.REFERENCE_FIELD_NUMBER)) {
            reference = in.text();
        }
        holdS = Integer.toUnsignedLong((int) in.number(Checkout.HOLD_S_FIELD_NUMBER));
        clearsCart = in.number(Checkout.CLEAR_CART_FIELD_NUMBER) != 0;
        reservation = in.number(Checkout.RESERVATION_FIELD_NUMBER);
        terms = FlatTerms.in(in, Checkout.TERMS_FIELD_NUMBER);
        total = terms.totalWith(total);
        in.leave(outer);
    }

    /** Checks the {@link OrderLine} that is next. */
    static long amountOf(Fields line) {
        int outer = line.enter();
        if (line.has(OrderLine.SKU_FIELD_NUMBER)) {
            line.skipText();
        }
        int quantity = (int) line.number(OrderLine.QUANTITY_FIELD_NUMBER);
        long price = line.number(OrderLine.PRICE_FIELD_NUMBER);
        line.leave(outer);
        return RequestChecks.amountOf(quantity, price);
    }
}
