package dev.tallowpay.store.history.segment;

import static com.google.protobuf.CodedOutputStream.encodeZigZag64;

import dev.tallowpay.store.api.CheckoutFingerprints;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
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
    private final CheckoutFingerprints fingerprints = new CheckoutFingerprints();
    private final WireFields outer = new WireFields(new byte[0], 0, 0);
    private final WireFields inner = new WireFields(new byte[0], 0, 0);

    /** Of the entry under way. */
    private int role;

    private long total;
    private boolean mayDeriveFingerprint;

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
            out.copy(entry.bytes, entry.serialAt, entry.serialAt + Names.SERIAL_BYTES);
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
        WireFields party = inner;
        party.reset(entry.bytes, entry.partyAt, entry.partyEnd);
        role = party.next() ? party.number : 0;
        int id = role == 0 ? party.until : party.from;
        words.pack(entry.bytes, id, party.until - id, role, out);
        // The fingerprint of an offered checkout is that of its offer.
        mayDeriveFingerprint = role == Party.MERCHANT_FIELD_NUMBER
                && entry.kind == Entry.Kind.ORDER_VALUE
                && entry.keyAt < entry.keyEnd
                && entry.afterTransit == entry.end;
        if (mayDeriveFingerprint) {
            fingerprints.begin(entry.bytes, id, party.until);
        }
        return role == 0 ? entry.afterTime == entry.partyEnd : party.isAtEnd();
    }

    private boolean packLines(EntryFields entry) {
        if (entry.lines >= Heads.LINES) {
            out.varint(entry.lines - Heads.LINES);
        }
        total = 0;
        WireFields line = inner;
        for (outer.reset(entry.bytes, entry.serialEnd, entry.afterLines); outer.next(); ) {
            line.reset(entry.bytes, outer.from, outer.until);
            int sku = line.contentsOf(OrderLine.SKU_FIELD_NUMBER);
            int skuEnd = line.until;
            int quantity = (int) line.numberOf(OrderLine.QUANTITY_FIELD_NUMBER);
            long price = line.numberOf(OrderLine.PRICE_FIELD_NUMBER);
            if (!line.isAtEnd()) {
                return false;
            }
            words.pack(entry.bytes, sku, skuEnd - sku, quantity, out);
            out.varint(price);
            total += quantity * price;
            if (mayDeriveFingerprint) {
                fingerprints.addItem(entry.bytes, sku, skuEnd, quantity);
            }
        }
        return true;
    }

    private boolean packKey(EntryFields entry) {
        WireFields key = outer;
        key.reset(entry.bytes, entry.keyAt, entry.keyEnd);
        int headAt = out.begin();
        int text = packText(key, Key.TEXT_FIELD_NUMBER);
        int fingerprint = key.contentsOf(Key.FINGERPRINT_FIELD_NUMBER);
        int fingerprintBytes = key.until - fingerprint;
        int requestId = packText(key, Key.REQUEST_ID_FIELD_NUMBER);
        int form = fingerprintBytes == 0
                ? Heads.NO_FINGERPRINT
                : fingerprintBytes == CheckoutFingerprints.BYTES ? packFingerprint(entry, fingerprint) : UNFIT;
        out.bytes[headAt] = (byte) (text | (requestId << Heads.TEXT_BITS) | (form << (2 * Heads.TEXT_BITS)));
        return text != UNFIT && requestId != UNFIT && form != UNFIT && key.isAtEnd();
    }

    private int packText(WireFields key, int field) {
        if (!key.nextIs(field)) {
            return Heads.NO_TEXT;
        }
        key.next();
        WireFields text = inner;
        text.reset(key.bytes, key.from, key.until);
        if (!text.next() || !text.isAtEnd()) {
            return UNFIT;
        }
        int length = text.until - text.from;
        boolean isUuid = text.number == Text.UUID_FIELD_NUMBER && length == Heads.UUID_BYTES;
        if (isUuid || (text.number == Text.BASE64URL_FIELD_NUMBER && length == Heads.BASE64URL_BYTES)) {
            out.copy(text.bytes, text.from, text.until);
            return isUuid ? Heads.UUID : Heads.BASE64URL;
        }
        words.pack(text.bytes, text.from, length, text.number, out);
        return Heads.ANY_TEXT;
    }

    private int packFingerprint(EntryFields entry, int at) {
        if (mayDeriveFingerprint) {
            fingerprints.end(total, entry.bytes, entry.referenceAt, entry.referenceEnd);
            int way = fingerprints.wayOf(entry.bytes, at);
            if (way != CheckoutFingerprints.NO_WAY) {
                return Heads.DERIVED_FINGERPRINT + way;
            }
        }
        out.copy(entry.bytes, at, at + CheckoutFingerprints.BYTES);
        return Heads.STATED_FINGERPRINT;
    }
}
