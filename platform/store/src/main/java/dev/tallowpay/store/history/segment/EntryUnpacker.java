package dev.tallowpay.store.history.segment;

import static com.google.protobuf.CodedOutputStream.encodeZigZag64;
import static dev.tallowpay.store.history.segment.Wire.afterCounted;
import static dev.tallowpay.store.history.segment.Wire.afterVarint;
import static dev.tallowpay.store.history.segment.Wire.varint;

import dev.tallowpay.rpc.wire.Puts;
import dev.tallowpay.rpc.wire.Span;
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
    private final BlockBuffer out = new BlockBuffer(512);
    private final BlockBuffer lines = new BlockBuffer(256);

    /** Of the entry that was passed last. A part that it lacks is where the next is. */
    private int head;

    private int timeAt;
    private int partyAt;
    private long total;
    private int referenceAt;
    private int keyHead;
    private int keyAt;
    private int fingerprintAt;
    private int requestIdAt;
    private int changeAt;
    private int transitAt;
    private int moreAt;

    EntryUnpacker(byte[] bytes, Words words) {
        this.bytes = bytes;
        this.words = words;
    }

    boolean isSettledKey(int at) {
        return bytes[at] == Heads.SETTLED_KEY;
    }

    /** Returns where the next item begins. */
    int pass(int from) {
        return isMessage(from) ? afterCounted(bytes, from + 1) : passEntry(from, false);
    }

    private int passEntry(int from, boolean unpackingLines) {
        head = Byte.toUnsignedInt(bytes[from]);
        timeAt = from + 1 + (has(Heads.SERIAL) ? Names.SERIAL_BYTES : 0);
        partyAt = afterVarint(bytes, timeAt);
        int linesAt = words.after(partyAt);
        int count = head & Heads.LINES;
        if (count == Heads.LINES) {
            count += (int) varint(bytes, linesAt);
            linesAt = afterVarint(bytes, linesAt);
        }
        referenceAt = unpackingLines ? unpackLines(linesAt, count) : passLines(linesAt, count);
        int at = has(Heads.REFERENCE) ? words.after(referenceAt) : referenceAt;
        changeAt = has(Heads.KEY) ? passKey(at) : at;
        transitAt = has(Heads.TOTAL) ? changeAt : afterVarint(bytes, changeAt);
        moreAt = has(Heads.TRANSIT) ? afterVarint(bytes, transitAt) : transitAt;
        return has(Heads.MORE) ? afterCounted(bytes, afterCounted(bytes, otherFieldsAt())) : moreAt;
    }

    private int passLines(int from, int count) {
        int at = from;
        for (int left = count; left > 0; left--) {
            at = afterVarint(bytes, words.after(at));
        }
        return at;
    }

    private int passKey(int at) {
        keyHead = Byte.toUnsignedInt(bytes[at]);
        keyAt = at + 1;
        fingerprintAt = afterText(keyAt, keyHead & TEXT_MASK);
        requestIdAt = fingerprintAt + ((keyHead & Heads.FINGERPRINT) == 0 ? 0 : Heads.FINGERPRINT_BYTES);
        return afterText(requestIdAt, requestIdForm());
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
        out.size = 0;
        unpackText(keyAt, keyHead & TEXT_MASK);
        return out.span();
    }

    /** The message, as a plain block would have it. */
    Span unpack(int at) {
        if (isMessage(at)) {
            return new Span(bytes, afterVarint(bytes, at + 1), (int) varint(bytes, at + 1));
        }
        passEntry(at, true);
        out.size = 0;
        unpackIf(Heads.MORE, Entry.KIND_FIELD_NUMBER, moreAt);
        out.number(Entry.TIME_MS_FIELD_NUMBER, varint(bytes, timeAt));
        unpackParty();
        out.number(Entry.CHANGE_FIELD_NUMBER, change());
        unpackIf(Heads.MORE, Entry.HELD_CHANGE_FIELD_NUMBER, afterVarint(bytes, moreAt));
        if (has(Heads.SERIAL)) {
            out.field(Entry.SERIAL_FIELD_NUMBER, bytes, at + 1, timeAt);
        }
        out.makeRoom(lines.size);
        out.copy(lines.bytes, 0, lines.size);
        if (has(Heads.REFERENCE)) {
            unpackName(Entry.REFERENCE_FIELD_NUMBER, referenceAt);
        }
        if (has(Heads.MORE)) {
            copyCounted(otherFieldsAt());
        }
        if (has(Heads.KEY)) {
            unpackKey();
        }
        unpackIf(Heads.TRANSIT, Entry.TRANSIT_MS_FIELD_NUMBER, transitAt);
        if (has(Heads.MORE)) {
            copyCounted(afterCounted(bytes, otherFieldsAt()));
        }
        return out.span();
    }

    /** Zigzagged. */
    private long change() {
        if (!has(Heads.TOTAL)) {
            return varint(bytes, changeAt);
        }
        return encodeZigZag64(words.numberOf(partyAt) == Party.MERCHANT_FIELD_NUMBER ? -total : total);
    }

    private void unpackIf(int flag, int field, int varintAt) {
        if (has(flag)) {
            out.number(field, varint(bytes, varintAt));
        }
    }

    private void unpackParty() {
        int role = words.numberOf(partyAt);
        if (role != 0) {
            int party = out.begin(Entry.COUNTERPARTY_FIELD_NUMBER);
            unpackName(role, partyAt);
            out.end(party);
        }
    }

    /** They have a buffer of their own, since the change comes before them and needs their total. */
    private int unpackLines(int from, int count) {
        lines.size = 0;
        total = 0;
        int at = from;
        for (int left = count; left > 0; left--) {
            int length = words.lengthOf(at);
            int quantity = words.numberOf(at);
            int priceAt = words.after(at);
            long price = varint(bytes, priceAt);
            total += quantity * price;
            lines.makeRoom(length);
            byte[] into = lines.bytes;
            int line = lines.begin(Entry.LINES_FIELD_NUMBER);
            int sku = length == 0 ? line + 1 : Puts.begin(into, line + 1, OrderLine.SKU_FIELD_NUMBER, length);
            int to = words.unpack(at, into, sku);
            lines.size = Puts.number(into, to, OrderLine.QUANTITY_FIELD_NUMBER, Integer.toUnsignedLong(quantity));
            lines.number(OrderLine.PRICE_FIELD_NUMBER, price);
            lines.end(line);
            at = afterVarint(bytes, priceAt);
        }
        return at;
    }

    private void unpackKey() {
        out.makeRoom(0);
        int key = out.begin(Entry.KEY_FIELD_NUMBER);
        unpackText(Key.TEXT_FIELD_NUMBER, keyAt, keyHead & TEXT_MASK);
        if (fingerprintAt < requestIdAt) {
            out.field(Key.FINGERPRINT_FIELD_NUMBER, bytes, fingerprintAt, requestIdAt);
        }
        unpackText(Key.REQUEST_ID_FIELD_NUMBER, requestIdAt, requestIdForm());
        out.end(key);
    }

    private void unpackText(int field, int at, int form) {
        if (form != Heads.NO_TEXT) {
            int text = out.begin(field);
            unpackText(at, form);
            out.end(text);
        }
    }

    private void unpackText(int at, int form) {
        switch (form) {
            case Heads.UUID -> out.field(Text.UUID_FIELD_NUMBER, bytes, at, afterText(at, form));
            case Heads.BASE64URL -> out.field(Text.BASE64URL_FIELD_NUMBER, bytes, at, afterText(at, form));
            case Heads.ANY_TEXT -> unpackName(words.numberOf(at), at);
            default -> {}
        }
    }

    private int afterText(int at, int form) {
        return switch (form) {
            case Heads.UUID -> at + Heads.UUID_BYTES;
            case Heads.BASE64URL -> at + Heads.BASE64URL_BYTES;
            case Heads.ANY_TEXT -> words.after(at);
            default -> at;
        };
    }

    /** As that field. */
    private void unpackName(int field, int at) {
        int length = words.lengthOf(at);
        out.makeRoom(length);
        out.size = words.unpack(at, out.bytes, Puts.begin(out.bytes, out.size, field, length));
    }

    /** The first of the two runs of them. */
    private int otherFieldsAt() {
        return afterVarint(bytes, afterVarint(bytes, moreAt));
    }

    private void copyCounted(int at) {
        out.makeRoom((int) varint(bytes, at));
        out.copy(bytes, afterVarint(bytes, at), afterCounted(bytes, at));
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
}
