package dev.tallowpay.store.history.segment;

import static com.google.protobuf.CodedOutputStream.encodeZigZag64;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.CheckoutFingerprints;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.OrderLine;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Text;
import org.jspecify.annotations.Nullable;

/** Reads the items of one packed block, by where they begin. The spans that it returns are good until the next call. */
final class EntryUnpacker {
    private static final int TEXT_MASK = (1 << Heads.TEXT_BITS) - 1;

    private final Words words;
    private final byte[] bytes;
    private final PackedInput in;
    private final BlockBuffer out = new BlockBuffer(512);
    private @Nullable CheckoutFingerprints fingerprints;

    /** Of the entry that was passed last. Signed numbers stay zigzagged. */
    private int head;

    private long time;
    private int partyAt;
    private int role;
    private int lines;
    private int linesAt;
    private long total;
    private int keyAt;
    private int keyHead;
    private long change;
    private long transit;
    private long kind;
    private long heldChange;
    private int moreAt;

    EntryUnpacker(byte[] bytes, Words words) {
        this.bytes = bytes;
        this.words = words;
        in = new PackedInput(bytes, 0);
    }

    boolean isSettledKey(int at) {
        return bytes[at] == Heads.SETTLED_KEY;
    }

    /** Returns where the next item begins. */
    int pass(int at) {
        in.at = at;
        head = in.unsignedByte();
        if (isMessage(at)) {
            in.skipCounted();
            return in.at;
        }
        in.skip(has(Heads.SERIAL) ? Names.SERIAL_BYTES : 0);
        time = in.varint();
        partyAt = in.at;
        role = words.skip(in);
        lines = head & Heads.LINES;
        lines += lines == Heads.LINES ? (int) in.varint() : 0;
        linesAt = in.at;
        total = 0;
        for (int line = 0; line < lines; line++) {
            total += words.skip(in) * in.varint();
        }
        if (has(Heads.REFERENCE)) {
            words.skip(in);
        }
        keyHead = 0;
        if (has(Heads.KEY)) {
            keyHead = in.unsignedByte();
            keyAt = in.at;
            skipText(keyHead & TEXT_MASK);
            skipText(requestIdForm());
            in.skip(fingerprintForm() == Heads.STATED_FINGERPRINT ? CheckoutFingerprints.BYTES : 0);
        }
        change = has(Heads.TOTAL) ? encodeZigZag64(role == Party.MERCHANT_FIELD_NUMBER ? -total : total) : in.varint();
        transit = has(Heads.TRANSIT) ? in.varint() : 0;
        kind = has(Heads.MORE) ? in.varint() : 0;
        heldChange = has(Heads.MORE) ? in.varint() : 0;
        moreAt = in.at;
        if (has(Heads.MORE)) {
            in.skipCounted();
            in.skipCounted();
        }
        return in.at;
    }

    /** Empty if it has none, or that of its key. */
    Span statedSerial(int at) {
        if (isMessage(at)) {
            return PlainEntries.statedSerialIn(unpack(at));
        }
        return (bytes[at] & Heads.SERIAL) == 0 ? Span.EMPTY : new Span(bytes, at + 1, Names.SERIAL_BYTES);
    }

    /** A serialized {@link Text}; null without a key. */
    @Nullable
    Span keyText(int at) {
        if (isMessage(at)) {
            return PlainEntries.keyTextIn(unpack(at), Entry.KEY_FIELD_NUMBER);
        }
        if ((bytes[at] & Heads.KEY) == 0) {
            return null;
        }
        pass(at);
        in.at = keyAt;
        out.size = 0;
        unpackText(keyHead & TEXT_MASK);
        return out.span();
    }

    /** The message, as a plain block would have it. */
    Span unpack(int at) {
        int end = pass(at);
        if (isMessage(at)) {
            in.at = at + 1;
            int from = in.skipCounted();
            return new Span(bytes, from, end - from);
        }
        CheckoutFingerprints derived = fingerprintForm() >= Heads.DERIVED_FINGERPRINT ? fingerprints() : null;
        out.size = 0;
        out.number(Entry.KIND_FIELD_NUMBER, kind);
        out.number(Entry.TIME_MS_FIELD_NUMBER, time);
        unpackParty(derived);
        out.makeRoom(0);
        out.number(Entry.CHANGE_FIELD_NUMBER, change);
        out.number(Entry.HELD_CHANGE_FIELD_NUMBER, heldChange);
        if (has(Heads.SERIAL)) {
            out.field(Entry.SERIAL_FIELD_NUMBER, bytes, at + 1, at + 1 + Names.SERIAL_BYTES);
        }
        unpackLines(derived);
        int reference = has(Heads.REFERENCE) ? unpackName(Entry.REFERENCE_FIELD_NUMBER) : out.size;
        if (derived != null) {
            derived.end(total, out.bytes, reference, out.size);
        }
        copyMore();
        if (has(Heads.KEY)) {
            unpackKey();
        }
        out.number(Entry.TRANSIT_MS_FIELD_NUMBER, transit);
        copyMore();
        return out.span();
    }

    private void unpackParty(@Nullable CheckoutFingerprints derived) {
        if (role != 0) {
            in.at = partyAt;
            int party = out.begin(Entry.COUNTERPARTY_FIELD_NUMBER);
            int id = unpackName(role);
            if (derived != null) {
                derived.begin(out.bytes, id, out.size);
            }
            out.end(party);
        }
    }

    private void unpackLines(@Nullable CheckoutFingerprints derived) {
        in.at = linesAt;
        for (int i = 0; i < lines; i++) {
            int line = out.begin(Entry.LINES_FIELD_NUMBER);
            int quantity = words.numberOf(in);
            int sku = unpackName(OrderLine.SKU_FIELD_NUMBER);
            if (derived != null) {
                derived.addItem(out.bytes, sku, out.size, quantity);
            }
            out.size = sku == out.size ? line + 1 : out.size;
            out.number(OrderLine.QUANTITY_FIELD_NUMBER, Integer.toUnsignedLong(quantity));
            out.number(OrderLine.PRICE_FIELD_NUMBER, in.varint());
            out.end(line);
        }
    }

    private void unpackKey() {
        int key = out.begin(Entry.KEY_FIELD_NUMBER);
        in.at = keyAt;
        unpackText(Key.TEXT_FIELD_NUMBER, keyHead & TEXT_MASK);
        int requestIdAt = in.at;
        if (fingerprintForm() == Heads.STATED_FINGERPRINT) {
            skipText(requestIdForm());
            out.field(Key.FINGERPRINT_FIELD_NUMBER, bytes, in.at, in.at + CheckoutFingerprints.BYTES);
        } else if (fingerprintForm() != Heads.NO_FINGERPRINT) {
            byte[] derived = fingerprints().of(fingerprintForm() - Heads.DERIVED_FINGERPRINT);
            out.field(Key.FINGERPRINT_FIELD_NUMBER, derived, 0, CheckoutFingerprints.BYTES);
        }
        in.at = requestIdAt;
        unpackText(Key.REQUEST_ID_FIELD_NUMBER, requestIdForm());
        out.end(key);
    }

    private void unpackText(int field, int form) {
        if (form != Heads.NO_TEXT) {
            int text = out.begin(field);
            unpackText(form);
            out.end(text);
        }
    }

    private void unpackText(int form) {
        switch (form) {
            case Heads.UUID -> out.field(Text.UUID_FIELD_NUMBER, bytes, in.skip(Heads.UUID_BYTES), in.at);
            case Heads.BASE64URL ->
                out.field(Text.BASE64URL_FIELD_NUMBER, bytes, in.skip(Heads.BASE64URL_BYTES), in.at);
            case Heads.ANY_TEXT -> unpackName(words.numberOf(in));
            default -> {}
        }
    }

    private void skipText(int form) {
        switch (form) {
            case Heads.UUID -> in.skip(Heads.UUID_BYTES);
            case Heads.BASE64URL -> in.skip(Heads.BASE64URL_BYTES);
            case Heads.ANY_TEXT -> words.skip(in);
            default -> {}
        }
    }

    /** As that field. Returns where its bytes begin. */
    private int unpackName(int field) {
        int begun = out.begin(field);
        words.unpack(in, out);
        int length = out.size - begun - 1;
        out.end(begun);
        return out.size - length;
    }

    /** The next of its two runs of other fields. */
    private void copyMore() {
        if (has(Heads.MORE)) {
            in.at = moreAt;
            int from = in.skipCounted();
            moreAt = in.at;
            out.makeRoom(moreAt - from);
            out.copy(bytes, from, moreAt);
        }
    }

    private boolean isMessage(int at) {
        return bytes[at] == Heads.SETTLED_KEY || bytes[at] == Heads.PLAIN_ENTRY;
    }

    private boolean has(int flag) {
        return (head & flag) != 0;
    }

    private int requestIdForm() {
        return (keyHead >>> Heads.TEXT_BITS) & TEXT_MASK;
    }

    private int fingerprintForm() {
        return keyHead >>> (2 * Heads.TEXT_BITS);
    }

    private CheckoutFingerprints fingerprints() {
        if (fingerprints == null) {
            fingerprints = new CheckoutFingerprints();
        }
        return fingerprints;
    }
}
