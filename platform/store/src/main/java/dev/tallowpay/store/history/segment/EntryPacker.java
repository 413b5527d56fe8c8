package dev.tallowpay.store.history.segment;

import static com.google.protobuf.CodedOutputStream.encodeZigZag64;
import static dev.tallowpay.store.history.segment.Wire.afterContents;
import static dev.tallowpay.store.history.segment.Wire.afterNumber;
import static dev.tallowpay.store.history.segment.Wire.contents;
import static dev.tallowpay.store.history.segment.Wire.hasContents;
import static dev.tallowpay.store.history.segment.Wire.hasNumber;
import static dev.tallowpay.store.history.segment.Wire.number;

import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.OrderLine;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Text;
import java.io.IOException;

/** Writes entries as {@link Heads} says. It leaves out only what it has seen to follow from the rest. */
final class EntryPacker {
    private static final int UNFIT = -1;

    private final long baseMs;
    private final WordTable words;
    private final BlockBuffer out;

    /** Of the entry under way. */
    private int role;

    private long total;

    EntryPacker(long baseMs, WordTable words, BlockBuffer out) {
        this.baseMs = baseMs;
        this.words = words;
        this.out = out;
    }

    void pack(EntryNames names) throws IOException {
        EntryFields entry = names.fields;
        // An empty line takes two bytes, and up to four when it is packed.
        out.makeRoom(2 * (entry.end - entry.afterTime));
        int headAt = out.begin();
        int head = pack(entry, entry.serialAt < entry.serialEnd && !names.hasSpareSerial());
        if (head == UNFIT) {
            head = Heads.PLAIN_ENTRY;
            out.size = headAt + 1;
            int begun = out.begin();
            names.writePlain(baseMs, out);
            out.end(begun);
        }
        out.bytes[headAt] = (byte) head;
    }

    /** Returns its head. */
    private int pack(EntryFields entry, boolean withSerial) {
        int head = Math.min(entry.lines, Heads.LINES);
        if (withSerial) {
            if (entry.serialEnd - entry.serialAt != Names.SERIAL_BYTES) {
                return UNFIT;
            }
            head |= Heads.SERIAL;
            out.copyShort(entry.bytes, entry.serialAt, Names.SERIAL_BYTES);
        }
        out.varint(encodeZigZag64(entry.timeMs - baseMs));
        if (!packParty(entry) || !packLines(entry)) {
            return UNFIT;
        }
        if (entry.referenceAt < entry.referenceEnd) {
            head |= Heads.REFERENCE;
            words.pack(entry.bytes, entry.referenceAt, entry.referenceEnd - entry.referenceAt, 0, out);
        }
        if (entry.afterStatus < entry.keyEnd) {
            head |= Heads.KEY;
            if (!packKey(entry)) {
                return UNFIT;
            }
        }
        if (entry.lines > 0 && entry.change == (role == Party.MERCHANT_FIELD_NUMBER ? -total : total)) {
            head |= Heads.TOTAL;
        } else {
            out.varint(encodeZigZag64(entry.change));
        }
        if (entry.transitMs != 0) {
            head |= Heads.TRANSIT;
            out.varint(encodeZigZag64(entry.transitMs));
        }
        if (entry.kind != 0
                || entry.heldChange != 0
                || entry.referenceEnd < entry.afterStatus
                || entry.afterTransit < entry.end) {
            head |= Heads.MORE;
            out.varint(entry.kind);
            out.varint(encodeZigZag64(entry.heldChange));
            out.copyCounted(entry.bytes, entry.referenceEnd, entry.afterStatus);
            out.copyCounted(entry.bytes, entry.afterTransit, entry.end);
        }
        return head;
    }

    private boolean packParty(EntryFields entry) {
        byte[] bytes = entry.bytes;
        if (entry.partyAt == entry.partyEnd) {
            role = 0;
            words.pack(bytes, 0, 0, role, out);
            return entry.afterTime == entry.partyEnd;
        }
        role = bytes[entry.partyAt] >> 3;
        int id = contents(bytes, entry.partyAt);
        words.pack(bytes, id, entry.partyEnd - id, role, out);
        return afterContents(bytes, entry.partyAt) == entry.partyEnd;
    }

    private boolean packLines(EntryFields entry) {
        if (entry.lines >= Heads.LINES) {
            out.varint(entry.lines - Heads.LINES);
        }
        total = 0;
        byte[] bytes = entry.bytes;
        for (int at = entry.serialEnd; at < entry.afterLines; ) {
            int end = afterContents(bytes, at);
            at = contents(bytes, at);
            int sku = at;
            if (hasContents(bytes, at, end, OrderLine.SKU_FIELD_NUMBER)) {
                sku = contents(bytes, at);
                at = afterContents(bytes, at);
            }
            int skuEnd = at;
            int quantity = 0;
            if (hasNumber(bytes, at, end, OrderLine.QUANTITY_FIELD_NUMBER)) {
                quantity = (int) number(bytes, at);
                at = afterNumber(bytes, at);
            }
            long price = 0;
            if (hasNumber(bytes, at, end, OrderLine.PRICE_FIELD_NUMBER)) {
                price = number(bytes, at);
                at = afterNumber(bytes, at);
            }
            if (at != end) {
                return false;
            }
            words.pack(bytes, sku, skuEnd - sku, quantity, out);
            out.varint(price);
            total += quantity * price;
        }
        return true;
    }

    private boolean packKey(EntryFields entry) {
        byte[] bytes = entry.bytes;
        int headAt = out.begin();
        int at = entry.keyAt;
        int head = 0;
        if (hasContents(bytes, at, entry.keyEnd, Key.TEXT_FIELD_NUMBER)) {
            head = packText(bytes, contents(bytes, at), afterContents(bytes, at));
            at = afterContents(bytes, at);
        }
        if (hasContents(bytes, at, entry.keyEnd, Key.FINGERPRINT_FIELD_NUMBER)
                && bytes[at + 1] == Heads.FINGERPRINT_BYTES) {
            head |= Heads.FINGERPRINT;
            out.copyShort(bytes, contents(bytes, at), Heads.FINGERPRINT_BYTES);
            at = afterContents(bytes, at);
        }
        if (hasContents(bytes, at, entry.keyEnd, Key.REQUEST_ID_FIELD_NUMBER)) {
            head |= packText(bytes, contents(bytes, at), afterContents(bytes, at)) << Heads.TEXT_BITS;
            at = afterContents(bytes, at);
        }
        out.bytes[headAt] = (byte) head;
        return head >= 0 && at == entry.keyEnd;
    }

    private int packText(byte[] bytes, int from, int until) {
        if (from == until || Wire.afterAny(bytes, from) != until) {
            return UNFIT;
        }
        int form = bytes[from] >> 3;
        int at = contents(bytes, from);
        boolean isUuid = form == Text.UUID_FIELD_NUMBER && until - at == Heads.UUID_BYTES;
        if (isUuid || (form == Text.BASE64URL_FIELD_NUMBER && until - at == Heads.BASE64URL_BYTES)) {
            out.copyShort(bytes, at, until - at);
            return isUuid ? Heads.UUID : Heads.BASE64URL;
        }
        words.pack(bytes, at, until - at, form, out);
        return Heads.ANY_TEXT;
    }
}
