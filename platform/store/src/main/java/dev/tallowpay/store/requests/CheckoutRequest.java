package dev.tallowpay.store.requests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.Checkout;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.OrderLine;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.api.v4.Write;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Checks a request for a {@link Checkout} where it lies, and makes a {@link FlatCheckout} of it. */
final class CheckoutRequest {
    private static final long NOT_SEARCHED = FlatCheckout.NOT_SEARCHED;

    private final FlatCheckout draft = new FlatCheckout();
    private Span serial = Span.EMPTY;

    /** The checkout's fields from its first line on. */
    private Span lines = Span.EMPTY;

    private Span reference = Span.EMPTY;

    private CheckoutRequest() {}

    /** Null for any other request, for one whose key was recalled, and for one that is invalid or oddly encoded. */
    static @Nullable CheckoutRequest of(byte[] request) {
        try {
            CheckoutRequest checkout = new CheckoutRequest();
            return checkout.readRequest(new Fields(Span.of(request))) ? checkout : null;
        } catch (InvalidRequest e) {
            return null;
        }
    }

    /** Whether it has nothing that a leader adds. */
    boolean isAsSent() {
        return draft.searchedBefore == NOT_SEARCHED && serial.length() == 0;
    }

    /** The writer is only scratch. */
    FlatCheckout finish(FieldWriter scratch) {
        draft.serial =
                serial.length() == Names.SERIAL_BYTES ? serial.toByteArray() : Names.serialOfSpelling(spelling());
        draft.hashKeyRow();
        scratch.span(Entry.SERIAL_FIELD_NUMBER, Span.of(draft.serial));
        for (Fields in = new Fields(lines); in.has(Checkout.LINES_FIELD_NUMBER); ) {
            scratch.presentSpan(Entry.LINES_FIELD_NUMBER, in.bytes());
        }
        scratch.span(Entry.REFERENCE_FIELD_NUMBER, reference);
        draft.shared = Span.of((draft.extras.exist() ? draft.extras.write(scratch) : scratch).finish());
        return draft;
    }

    private boolean readRequest(Fields in) {
        draft.openingCredit = RequestChecks.checkAmount(in.number(Request.OPENING_CREDIT_FIELD_NUMBER));
        draft.afterMs = RequestChecks.checkTime(in.number(Request.AFTER_MS_FIELD_NUMBER));
        if (!in.has(Request.COMMAND_FIELD_NUMBER)) {
            return false;
        }
        int outer = in.enter();
        if (in.restBytes() > StoreLimits.REQUEST_BYTES || !in.has(Command.WRITE_FIELD_NUMBER) || !readWrite(in)) {
            return false;
        }
        in.leave(outer);
        if (in.hasNumber(Request.SEARCHED_BEFORE_FIELD_NUMBER)) {
            draft.searchedBefore = in.number();
            Fields.check(draft.searchedBefore != NOT_SEARCHED);
        }
        if (in.has(Request.SERIAL_FIELD_NUMBER)) {
            serial = in.bytes();
        }
        return in.isAtEnd();
    }

    private boolean readWrite(Fields in) {
        int outer = in.enter();
        Fields.check(in.has(Write.OWNER_FIELD_NUMBER));
        draft.shopper = Parties.ownerIn(in);
        Fields.check(in.has(Write.KEY_FIELD_NUMBER));
        readKey(in);
        if (draft.shopper.role() != Party.SHOPPER_FIELD_NUMBER || !in.has(Write.CHECKOUT_FIELD_NUMBER)) {
            return false;
        }
        readCheckout(in);
        draft.epoch = in.fixed(Write.EPOCH_FIELD_NUMBER);
        if (in.hasHigh(Write.WARRANT_FIELD_NUMBER)) {
            draft.readWarrant(in.bytes());
        }
        in.leave(outer);
        return true;
    }

    private void readKey(Fields in) {
        int outer = in.enter();
        draft.key = in.rest();
        Fields.check(in.has(Key.TEXT_FIELD_NUMBER));
        checkText(in);
        if (in.has(Key.FINGERPRINT_FIELD_NUMBER)) {
            in.skip();
        }
        if (in.has(Key.REQUEST_ID_FIELD_NUMBER)) {
            draft.requestIdBytes = checkText(in);
        }
        in.leave(outer);
    }

    /** Returns the length of the {@link Text}. */
    private static int checkText(Fields in) {
        int outer = in.enter();
        int length = in.restBytes();
        if (in.has(Text.UUID_FIELD_NUMBER)) {
            Fields.check(in.skip() == RequestChecks.UUID_BYTES);
        } else if (in.has(Text.BASE64URL_FIELD_NUMBER)) {
            in.skip();
        } else {
            Fields.check(in.has(Text.UTF8_FIELD_NUMBER));
            in.skipText();
        }
        in.leave(outer);
        return length;
    }

    /** As {@link Names#spell} does, in UTF-8. */
    private byte[] spelling() {
        Fields text = new Fields(FieldReader.spanOf(draft.key, Key.TEXT_FIELD_NUMBER));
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
        draft.merchant = Parties.ownerOf(Party.MERCHANT_FIELD_NUMBER, in.text());
        lines = in.rest();
        while (in.has(Checkout.LINES_FIELD_NUMBER)) {
            draft.total = RequestChecks.checkAmount(draft.total + amountOf(in));
        }
        if (in.has(Checkout.REFERENCE_FIELD_NUMBER)) {
            reference = in.text();
        }
        long holdS = Integer.toUnsignedLong((int) in.number(Checkout.HOLD_S_FIELD_NUMBER));
        flag(FlatCheckout.CLEARS_CART, in.number(Checkout.CLEAR_CART_FIELD_NUMBER) != 0);
        long reservation = in.number(Checkout.RESERVATION_FIELD_NUMBER);
        FlatTerms terms = FlatTerms.in(in, Checkout.TERMS_FIELD_NUMBER);
        draft.total = terms.totalWith(draft.total);
        draft.extras = new CheckoutExtras(holdS, reservation, terms);
        flag(FlatCheckout.HAS_EXTRAS, draft.extras.exist());
        flag(FlatCheckout.CLEARS_BOUGHT, in.number(Checkout.CLEAR_BOUGHT_FIELD_NUMBER) != 0);
        in.leave(outer);
    }

    private void flag(int flag, boolean holds) {
        draft.flags |= holds ? flag : 0;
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
