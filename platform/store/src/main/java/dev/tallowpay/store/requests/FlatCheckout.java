package dev.tallowpay.store.requests;

import static dev.tallowpay.store.requests.Fields.BYTES;
import static dev.tallowpay.store.requests.Fields.FIXED;
import static dev.tallowpay.store.requests.Fields.NUMBER;
import static dev.tallowpay.store.requests.Fields.TAG;
import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A valid request for a {@link Checkout}, read where it lies. Its lines and its key go into its entries as they are. */
public final class FlatCheckout {
    private static final int LINES = Checkout.LINES_FIELD_NUMBER * TAG + BYTES;
    private static final int UUID_TAG = Text.UUID_FIELD_NUMBER * TAG + BYTES;
    private static final int BASE64_TAG = Text.BASE64URL_FIELD_NUMBER * TAG + BYTES;
    private static final byte[] NONE = {};

    private final List<Span> lines = new ArrayList<>(2);
    private long openingCredit;
    private long afterMs;
    private OptionalLong searchedBefore = OptionalLong.empty();
    private byte[] shopper = NONE;
    private byte[] merchant = NONE;
    private Span key = Span.EMPTY;

    private Span requestId = Span.EMPTY;
    private int textTag;
    private Span text = Span.EMPTY;
    private byte[] serial = NONE;
    private Span reference = Span.EMPTY;
    private long total;
    private long holdS;
    private boolean clearsCart;
    private long reservation;
    private long epoch;

    private FlatCheckout() {}

    /** Null for any other request, for one whose key was recalled, and for one that is invalid or oddly encoded. */
    public static @Nullable FlatCheckout of(byte[] request) {
        try {
            FlatCheckout checkout = new FlatCheckout();
            return checkout.readRequest(new Fields(Span.of(request)))
                            && checkout.merchant.length > 0
                            && checkout.textTag != 0
                    ? checkout
                    : null;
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
        for (Span line : lines) {
            if (test.test(FieldReader.spanOf(line, OrderLine.SKU_FIELD_NUMBER))) {
                return true;
            }
        }
        return false;
    }

    public OptionalLong searchedBefore() {
        return searchedBefore;
    }

    /** Its {@linkplain StorageKeys#owner key}, like the merchant's. */
    public byte[] shopper() {
        return shopper;
    }

    public byte[] merchant() {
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

    public boolean clearsCart() {
        return clearsCart;
    }

    public long reservation() {
        return reservation;
    }

    public long epoch() {
        return epoch;
    }

    public FlatEntry shoppersEntry(FieldWriter out, long timeMs) {
        return entry(out, timeMs, merchant, -total, 0, key);
    }

    public FlatEntry merchantsEntry(FieldWriter out, long timeMs) {
        return entry(out, timeMs, shopper, holdS > 0 ? 0 : total, holdS > 0 ? total : 0, Span.EMPTY);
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

    private FlatEntry entry(
            FieldWriter out, long timeMs, byte[] counterparty, long change, long heldChange, Span ownKey) {
        Parties.write(out.sint64(Entry.TIME_MS_FIELD_NUMBER, timeMs), Entry.COUNTERPARTY_FIELD_NUMBER, counterparty)
                .sint64(Entry.CHANGE_FIELD_NUMBER, change)
                .sint64(Entry.HELD_CHANGE_FIELD_NUMBER, heldChange)
                .span(Entry.SERIAL_FIELD_NUMBER, Span.of(serial()));
        for (Span line : lines) {
            out.presentSpan(Entry.LINES_FIELD_NUMBER, line);
        }
        byte[] bytes = out.span(Entry.REFERENCE_FIELD_NUMBER, reference)
                .integer(Entry.HOLD_S_FIELD_NUMBER, holdS)
                .integer(Entry.RESERVATION_FIELD_NUMBER, reservation)
                .span(Entry.KEY_FIELD_NUMBER, ownKey)
                .finish();
        return new FlatEntry(
                Span.of(bytes),
                Entry.Kind.ORDER_VALUE,
                timeMs,
                Span.of(counterparty),
                change,
                heldChange,
                Span.of(serial()),
                holdS,
                reservation,
                0);
    }

    private boolean readRequest(Fields in) {
        while (in.nextInOrder()) {
            switch (in.tag()) {
                case Request.OPENING_CREDIT_FIELD_NUMBER * TAG + NUMBER ->
                    openingCredit = RequestChecks.checkAmount(in.number());
                case Request.AFTER_MS_FIELD_NUMBER * TAG + NUMBER -> afterMs = RequestChecks.checkTime(in.number());
                case Request.COMMAND_FIELD_NUMBER * TAG + BYTES -> {
                    boolean fits = in.number() <= StoreLimits.REQUEST_BYTES;
                    long outer = in.enter();
                    if (!fits
                            || !in.next()
                            || in.tag() != Command.WRITE_FIELD_NUMBER * TAG + BYTES
                            || !readWrite(in)
                            || in.next()) {
                        return false;
                    }
                    in.leave(outer);
                }
                case Request.SEARCHED_BEFORE_FIELD_NUMBER * TAG + NUMBER ->
                    searchedBefore = OptionalLong.of(in.number());
                case Request.SERIAL_FIELD_NUMBER * TAG + BYTES ->
                    serial = in.bytes().toByteArray();
                default -> {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean readWrite(Fields in) {
        long outer = in.enter();
        while (in.nextInOrder()) {
            switch (in.tag()) {
                case Write.OWNER_FIELD_NUMBER * TAG + BYTES -> shopper = Parties.keyIn(in);
                case Write.KEY_FIELD_NUMBER * TAG + BYTES -> readKey(in);
                case Write.CHECKOUT_FIELD_NUMBER * TAG + BYTES -> readCheckout(in);
                case Write.EPOCH_FIELD_NUMBER * TAG + FIXED -> epoch = in.number();
                default -> {
                    return false;
                }
            }
        }
        in.leave(outer);
        return shopper.length > 0 && Parties.isShopper(shopper);
    }

    private void readKey(Fields in) {
        key = in.bytes();
        long outer = in.enter();
        while (in.nextInOrder()) {
            switch (in.tag()) {
                case Key.TEXT_FIELD_NUMBER * TAG + BYTES -> {
                    long inKey = in.enter();
                    textTag = checkText(in);
                    text = in.bytes();
                    in.leave(inKey);
                }
                case Key.FINGERPRINT_FIELD_NUMBER * TAG + BYTES -> {}
                case Key.REQUEST_ID_FIELD_NUMBER * TAG + BYTES -> {
                    requestId = in.bytes();
                    long inKey = in.enter();
                    checkText(in);
                    in.leave(inKey);
                }
                default -> throw Fields.malformed();
            }
        }
        in.leave(outer);
    }

    /** Checks a {@link Text}, stays on its one field, and returns that field's tag. */
    private static int checkText(Fields text) {
        int tag = text.next() ? text.tag() : 0;
        switch (tag) {
            case UUID_TAG, BASE64_TAG -> {}
            case Text.UTF8_FIELD_NUMBER * TAG + BYTES -> text.checkText();
            default -> throw Fields.malformed();
        }
        if ((tag == UUID_TAG && text.number() != RequestChecks.UUID_BYTES) || text.next()) {
            throw Fields.malformed();
        }
        return tag;
    }

    /** As {@link Names#spell} does, in UTF-8. */
    private byte[] spelling() {
        if (textTag != UUID_TAG) {
            return textTag == BASE64_TAG ? Base64.getUrlEncoder().encode(text.toByteArray()) : text.toByteArray();
        }
        ByteBuffer bits = ByteBuffer.wrap(text.array(), text.offset(), text.length());
        return new UUID(bits.getLong(), bits.getLong()).toString().getBytes(UTF_8);
    }

    private void readCheckout(Fields in) {
        long outer = in.enter();
        while (in.nextInOrder(LINES)) {
            switch (in.tag()) {
                case Checkout.MERCHANT_FIELD_NUMBER * TAG + BYTES ->
                    merchant = Parties.keyOf(Party.MERCHANT_FIELD_NUMBER, in.text());
                case LINES -> {
                    lines.add(in.bytes());
                    total = RequestChecks.checkAmount(total + amountOf(in));
                }
                case Checkout.REFERENCE_FIELD_NUMBER * TAG + BYTES -> reference = in.text();
                case Checkout.HOLD_S_FIELD_NUMBER * TAG + NUMBER -> holdS = Integer.toUnsignedLong((int) in.number());
                case Checkout.CLEAR_CART_FIELD_NUMBER * TAG + NUMBER -> clearsCart = in.number() != 0;
                case Checkout.RESERVATION_FIELD_NUMBER * TAG + NUMBER -> reservation = in.number();
                default -> throw Fields.malformed();
            }
        }
        in.leave(outer);
    }

    /** Checks the {@link OrderLine} that the reader stands on. */
    static long amountOf(Fields line) {
        long outer = line.enter();
        int quantity = 0;
        long price = 0;
        while (line.nextInOrder()) {
            switch (line.tag()) {
                case OrderLine.SKU_FIELD_NUMBER * TAG + BYTES -> line.text();
                case OrderLine.QUANTITY_FIELD_NUMBER * TAG + NUMBER -> quantity = (int) line.number();
                case OrderLine.PRICE_FIELD_NUMBER * TAG + NUMBER -> price = line.number();
                default -> throw Fields.malformed();
            }
        }
        line.leave(outer);
        return RequestChecks.amountOf(quantity, price);
    }
}
