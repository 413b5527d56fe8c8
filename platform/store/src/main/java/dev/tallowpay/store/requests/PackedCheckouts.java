package dev.tallowpay.store.requests;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tallowpay.rpc.wire.Puts;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Text;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The checkouts of one entry, as {@linkplain ColumnWriter columns}. A log has them so from format 9. Each replica makes
 * their {@linkplain RecordLayout records} again, and works out the slots and hashes. See journal/dense-log.md.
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
    private static final int OTHER = RecordLayout.ALL_FLAGS + 1;
    private static final int PREAMBLE = OTHER + 1;
    private static final int NO_TEXT = 0;
    private static final int FIRST_COLUMN_BYTES = 1024;

    private final ColumnWriter out = new ColumnWriter(FIRST_COLUMN_BYTES);

    /** The last record that had a preamble in this entry. */
    private byte @Nullable [] first;

    private long afterMs;

    /** Returns false, and only notes its place, unless the command is a record. */
    public boolean add(byte[] command) {
        if (!RecordLayout.isRecord(command)) {
            out.text.number(OTHER);
            return false;
        }
        if (first == null || !RecordLayout.canTakePreambleOf(command, first)) {
            first = command;
            out.text.number(PREAMBLE);
            out.noise.signed(RecordLayout.searchedBefore(command));
            out.noise.number(RecordLayout.openingCredit(command));
            out.noise.number(RecordLayout.epoch(command));
        }
        addBody(command);
        return true;
    }

    private void addBody(byte[] record) {
        out.text.number(RecordLayout.flags(record));
        if (RecordLayout.has(record, RecordLayout.HAS_WARRANT)) {
            out.text.withLength(RecordLayout.warrant(record));
        }
        Fields key = new Fields(RecordLayout.key(record));
        addText(key, Key.TEXT_FIELD_NUMBER);
        Span fingerprint = key.has(Key.FINGERPRINT_FIELD_NUMBER) ? key.bytes() : Span.EMPTY;
        out.text.number(fingerprint.length());
        out.noise.put(fingerprint);
        addText(key, Key.REQUEST_ID_FIELD_NUMBER);
        out.text.withLength(RecordLayout.shoppersId(record));
        out.text.withLength(RecordLayout.merchantsId(record));
        PackedDetails.write(out, RecordLayout.details(record), RecordLayout.total(record));
        out.noise.put(RecordLayout.serial(record));
        out.noise.signed(RecordLayout.afterMs(record) - afterMs);
        afterMs = RecordLayout.afterMs(record);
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
        List<@Nullable FlatCheckout> checkouts = new ArrayList<>(in.noise().restBytes() / Names.SERIAL_BYTES);
        RecordLayout.Draft draft = new RecordLayout.Draft();
        Scratch keys = new Scratch();
        PackedDetails details = new PackedDetails();
        while (!in.text().isAtEnd()) {
            int head = (int) in.text().number();
            if (head == OTHER) {
                checkouts.add(null);
            } else if (head == PREAMBLE) {
                draft.searchedBefore = in.noise().signed();
                draft.openingCredit = in.noise().number();
                draft.epoch = in.noise().number();
            } else {
                Fields.check((head & ~RecordLayout.ALL_FLAGS) == 0);
                draft.flags = head;
                readBody(in, draft, keys, details);
                checkouts.add(FlatCheckout.of(draft));
            }
        }
        in.noise().finish();
        return checkouts;
    }

    private static void readBody(ColumnReader in, RecordLayout.Draft draft, Scratch keys, PackedDetails details) {
        if ((draft.flags & RecordLayout.HAS_WARRANT) != 0) {
            draft.warrant = in.text().bytes();
        }
        readKey(in, draft, keys);
        draft.shopper = Parties.ownerOf(Party.SHOPPER_FIELD_NUMBER, in.text().bytes());
        draft.merchant = Parties.ownerOf(Party.MERCHANT_FIELD_NUMBER, in.text().bytes());
        draft.total = details.read(in);
        draft.details = details.details();
        draft.serial = in.noise().next(Names.SERIAL_BYTES).toByteArray();
        draft.afterMs += in.noise().signed();
    }

    private static void readKey(ColumnReader in, RecordLayout.Draft draft, Scratch keys) {
        int form = (int) in.text().number();
        Span text = spelling(in, form);
        Span fingerprint = in.noise().next((int) in.text().number());
        int idsForm = (int) in.text().number();
        Span id = idsForm == NO_TEXT ? Span.EMPTY : spelling(in, idsForm);

        byte[] key = keys.with(text.length() + fingerprint.length() + id.length());
        int at = putText(key, 0, Key.TEXT_FIELD_NUMBER, form, text);
        at = Puts.span(key, at, Key.FINGERPRINT_FIELD_NUMBER, fingerprint);
        at = idsForm == NO_TEXT ? at : putText(key, at, Key.REQUEST_ID_FIELD_NUMBER, idsForm, id);
        draft.key = new Span(key, 0, at);
        draft.requestIdBytes = idsForm == NO_TEXT ? 0 : bytesOfText(id);
    }

    private static Span spelling(ColumnReader in, int form) {
        int length = (int) in.text().number();
        return (form == Text.UTF8_FIELD_NUMBER ? in.text() : in.noise()).next(length);
    }

    private static int putText(byte[] key, int at, int field, int form, Span spelling) {
        int inside = Puts.begin(key, at, field, bytesOfText(spelling));
        return spelling.copyTo(key, Puts.begin(key, inside, form, spelling.length()));
    }

    private static int bytesOfText(Span spelling) {
        return Puts.headBytes(spelling.length()) + spelling.length();
    }
}
