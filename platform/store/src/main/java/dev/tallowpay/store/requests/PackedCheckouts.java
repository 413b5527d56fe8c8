package dev.tallowpay.store.requests;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tallowpay.rpc.wire.Puts;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Text;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The checkouts of one entry, as {@linkplain ColumnWriter columns}. A log has them so from format 9. Each replica works
 * out their slots and hashes again. See journal/dense-log.md.
 *
 * <pre>
 *            text                                                 noise
 * other      16
 * preamble   17                                                   searched_before opening_credit epoch
 * checkout   flags [warrant] key shopper merchant details         key details serial:12 after_ms
 * </pre>
 *
 * A preamble holds for the checkouts that follow it, and {@code after_ms} is counted from that of the last. An other stands
 * for the next of the entry's commands. Of a key's text, fingerprint and request id, the first column has the forms and
 * lengths, and whatever is in UTF-8. The {@linkplain PackedDetails details} have the total.
 */
public final class PackedCheckouts {
    private static final int OTHER = FlatCheckout.ALL_FLAGS + 1;
    private static final int PREAMBLE = OTHER + 1;
    private static final int NO_TEXT = 0;
    private static final int FIRST_COLUMN_BYTES = 1024;
    private static final int LEAST_USUAL_NOISE_BYTES = 32;

    private final ColumnWriter out = new ColumnWriter(FIRST_COLUMN_BYTES);

    /** The last that had a preamble in this entry. */
    private @Nullable FlatCheckout first;

    private long afterMs;

    /** Notes the place of a command that is not packed. */
    public void addOther() {
        out.text.number(OTHER);
    }

    public void add(FlatCheckout checkout) {
        if (first == null || !checkout.canTakePreambleOf(first)) {
            first = checkout;
            out.text.number(PREAMBLE);
            out.noise.signed(checkout.searchedBefore);
            out.noise.number(checkout.openingCredit);
            out.noise.number(checkout.epoch);
        }
        out.text.number(checkout.flags);
        if (checkout.has(FlatCheckout.HAS_WARRANT)) {
            out.text.withLength(checkout.warrantBytes);
        }
        addKey(new Fields(checkout.key));
        out.text.withLength(checkout.shopper.id());
        out.text.withLength(checkout.merchant.id());
        PackedDetails.write(out, checkout.details(), checkout.total);
        out.noise.put(checkout.serial, 0, Names.SERIAL_BYTES);
        out.noise.signed(checkout.afterMs - afterMs);
        afterMs = checkout.afterMs;
    }

    private void addKey(Fields key) {
        addText(key, Key.TEXT_FIELD_NUMBER);
        Span fingerprint = key.has(Key.FINGERPRINT_FIELD_NUMBER) ? key.bytes() : Span.EMPTY;
        out.text.number(fingerprint.length());
        out.noise.put(fingerprint);
        addText(key, Key.REQUEST_ID_FIELD_NUMBER);
    }

    private void addText(Fields key, int field) {
        if (!key.has(field)) {
            out.text.number(NO_TEXT);
            return;
        }
        int outer = key.enter();
        int form = (int) key.number() / Fields.TAG;
        Span spelling = key.bytes();
        key.leave(outer);
        out.text.number(form);
        out.text.number(spelling.length());
        (form == Text.UTF8_FIELD_NUMBER ? out.text : out.noise).put(spelling);
    }

    /** All that was added. */
    public ByteString packed() {
        Span packed = out.joined(0);
        return UnsafeByteOperations.unsafeWrap(packed.array(), 0, packed.length());
    }

    /** For the next entry. */
    public void clear() {
        first = null;
        afterMs = 0;
        out.clear();
    }

    /** The entry's commands in their order, with null for each that is no checkout. */
    public static List<@Nullable FlatCheckout> read(ByteString packed) {
        ColumnReader in = ColumnReader.of(Span.of(packed.toByteArray()));
        List<@Nullable FlatCheckout> checkouts = new ArrayList<>(in.noise().restBytes() / LEAST_USUAL_NOISE_BYTES);
        Chunks messages = new Chunks(in.text().restBytes() * 3 / 2 + in.noise().restBytes());
        FlatCheckout last = new FlatCheckout();
        while (!in.text().isAtEnd()) {
            int head = (int) in.text().number();
            if (head == OTHER) {
                checkouts.add(null);
            } else if (head == PREAMBLE) {
                last = following(last);
                last.searchedBefore = in.noise().signed();
                last.openingCredit = in.noise().number();
                last.epoch = in.noise().number();
            } else {
                Fields.check((head & ~FlatCheckout.ALL_FLAGS) == 0);
                last = following(last);
                last.flags = head;
                readBody(in, last, messages);
                checkouts.add(last);
            }
        }
        in.noise().finish();
        return checkouts;
    }

    private static FlatCheckout following(FlatCheckout last) {
        FlatCheckout next = new FlatCheckout();
        next.searchedBefore = last.searchedBefore;
        next.openingCredit = last.openingCredit;
        next.epoch = last.epoch;
        next.afterMs = last.afterMs;
        return next;
    }

    private static void readBody(ColumnReader in, FlatCheckout checkout, Chunks out) {
        if (checkout.has(FlatCheckout.HAS_WARRANT)) {
            checkout.readWarrant(in.text().bytes());
        }
        readKey(in, checkout, out);
        checkout.shopper = Parties.ownerOf(Party.SHOPPER_FIELD_NUMBER, in.text().bytes());
        checkout.merchant =
                Parties.ownerOf(Party.MERCHANT_FIELD_NUMBER, in.text().bytes());

        out.room(Names.SERIAL_BYTES);
        out.at += FlatCheckout.DETAILS_AT;
        checkout.total = PackedDetails.read(in, out);
        checkout.shared = out.take();
        Span serial = in.noise().next(Names.SERIAL_BYTES);
        Puts.span(out.bytes, checkout.shared.offset(), Entry.SERIAL_FIELD_NUMBER, serial);
        checkout.serial = serial.toByteArray();
        checkout.afterMs += in.noise().signed();
        checkout.hashKeyRow();
        checkout.readExtras();
    }

    private static void readKey(ColumnReader in, FlatCheckout checkout, Chunks out) {
        readText(in, (int) in.text().number(), Key.TEXT_FIELD_NUMBER, out);
        Span fingerprint = in.noise().next((int) in.text().number());
        out.room(fingerprint.length());
        out.at = Puts.span(out.bytes, out.at, Key.FINGERPRINT_FIELD_NUMBER, fingerprint);
        int form = (int) in.text().number();
        checkout.requestIdBytes = form == NO_TEXT ? 0 : readText(in, form, Key.REQUEST_ID_FIELD_NUMBER, out);
        checkout.key = out.take();
    }

    /** Returns the length of the {@link Text}. */
    private static int readText(ColumnReader in, int form, int field, Chunks out) {
        int length = (int) in.text().number();
        Span spelling = (form == Text.UTF8_FIELD_NUMBER ? in.text() : in.noise()).next(length);
        int textBytes = Puts.headBytes(length) + length;
        out.room(length);
        int inside = Puts.begin(out.bytes, out.at, field, textBytes);
        out.at = spelling.copyTo(out.bytes, Puts.begin(out.bytes, inside, form, length));
        return textBytes;
    }
}
