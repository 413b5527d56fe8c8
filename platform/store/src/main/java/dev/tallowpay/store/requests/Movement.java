package dev.tallowpay.store.requests;

import dev.tallowpay.rpc.wire.Puts;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.table.Records;
import org.jspecify.annotations.Nullable;

/**
 * A movement of money of any kind, as the party that makes it sees it. All of its entries are written from this.
 *
 * @param to null for a loss, which has one side
 * @param funder of a card order. It gives or gets the money, and the shopper only hears of that
 * @param details the fields of an {@link Entry} from its serial to its status, which all sides have
 * @param version of its status; 0 if it has none
 * @param key serialized; no bytes, and no {@code keySerial}, if no caller asked for it
 */
public record Movement(
        int kind,
        @Nullable Owner to,
        @Nullable Owner funder,
        long change,
        long heldChange,
        long feeChange,
        Span serial,
        Span details,
        long holdS,
        long reservation,
        long version,
        FlatTerms terms,
        Span key,
        byte @Nullable [] keySerial) {
    /**
     * From the entry of the party that makes it, whose time does not matter.
     *
     * @throws InvalidRequest if it has a field that no entry may have
     */
    public static Movement of(Entry.Builder own) {
        FlatEntry details = FlatEntry.of(own.clone()
                .clearKind()
                .clearTimeMs()
                .clearCounterparty()
                .clearChange()
                .clearHeldChange()
                .clearKey()
                .clearFeeChange()
                .clearTerms()
                .build());
        String funder = own.getStatus().getFunder();
        return new Movement(
                own.getKindValue(),
                own.hasCounterparty() ? Owner.of(own.getCounterparty()) : null,
                funder.isEmpty() ? null : Owner.of(Names.operator(funder)),
                own.getChange(),
                own.getHeldChange(),
                own.getFeeChange(),
                details.serial(),
                details.bytes(),
                details.holdS(),
                details.reservation(),
                details.version(),
                own.hasTerms() ? FlatTerms.of(own.getTerms()) : FlatTerms.NONE,
                Span.of(own.getKey().toByteArray()),
                own.hasKey() ? Names.serial(own.getKey().getText()).toByteArray() : null);
    }

    /** As the other sides of an order's step get it, so that they can give it back whole after a loss. */
    public Movement withKeyInItsStatus() {
        if (version == 0 || keySerial == null) {
            return this;
        }
        Entry.Builder told = Records.parse(Entry.parser(), details).toBuilder();
        told.getStatusBuilder().setKey(Records.parse(Key.parser(), key));
        return new Movement(
                kind,
                to,
                funder,
                change,
                heldChange,
                feeChange,
                serial,
                Span.of(told.build().toByteArray()),
                holdS,
                reservation,
                version,
                terms,
                key,
                keySerial);
    }

    /** What it gives the other side. That is negative for a funding. */
    public long amount() {
        return -change - heldChange - feeChange;
    }

    /** It is good until the scratch is used again, like the others. */
    public FlatEntry ownEntry(Scratch out, long timeMs) {
        return entry(out, timeMs, to, change, heldChange, feeChange, key);
    }

    /** Held money leaves a shopper's balance or returns to it. An order's fee is taken once its money is the merchant's. */
    public FlatEntry othersEntry(Scratch out, long timeMs, Owner from) {
        long amount = funder == null ? amount() : 0;
        long held = holdS == 0 ? 0 : amount;
        long fee = holdS == 0 && !terms.card() ? terms.fee() : 0;
        return entry(out, timeMs, from, amount - held - fee, held, fee, Span.EMPTY);
    }

    public FlatEntry fundersEntry(Scratch out, long timeMs) {
        return entry(out, timeMs, to, amount(), 0, 0, Span.EMPTY);
    }

    /** Whether its entries are all that comes of it, but for a fee. They can then be written where they will lie. */
    public boolean isSimpleSale() {
        return FlatEntry.isSimpleSale(kind, heldChange | holdS | reservation | version, terms, mostEntryBytes())
                && funder == null
                && keySerial != null
                && serial.hasBytesOf(Span.of(keySerial));
    }

    /** An entry takes no more room while it is written. */
    public int mostEntryBytes() {
        return Scratch.HEADS_BYTES
                + StoreLimits.OWNER_BYTES
                + details.length()
                + key.length()
                + terms.bytes().length();
    }

    /** The bytes of {@link #ownEntry}, in the way of {@link Puts}. */
    public int putOwnEntry(byte[] out, int at, long timeMs) {
        return putTail(out, putHead(out, at, timeMs, to, change, heldChange, key), feeChange);
    }

    /** Likewise those of a simple sale's {@link #othersEntry}. */
    public int putMerchantsEntry(byte[] out, int at, long timeMs, Owner shopper) {
        return putTail(out, putHead(out, at, timeMs, shopper, amount() - terms.fee(), 0, Span.EMPTY), terms.fee());
    }

    private int putHead(
            byte[] out, int from, long timeMs, @Nullable Owner other, long toBalance, long toHeld, Span ownKey) {
        int at = Puts.number(out, from, Entry.KIND_FIELD_NUMBER, kind);
        at = Puts.signed(out, at, Entry.TIME_MS_FIELD_NUMBER, timeMs);
        at = other == null ? at : other.put(out, at, Entry.COUNTERPARTY_FIELD_NUMBER);
        at = Puts.signed(out, at, Entry.CHANGE_FIELD_NUMBER, toBalance);
        at = Puts.signed(out, at, Entry.HELD_CHANGE_FIELD_NUMBER, toHeld);
        return Puts.span(out, details.copyTo(out, at), Entry.KEY_FIELD_NUMBER, ownKey);
    }

    private int putTail(byte[] out, int at, long toFees) {
        return Puts.span(
                out,
                Puts.signed(out, at, Entry.FEE_CHANGE_FIELD_NUMBER, toFees),
                Entry.TERMS_FIELD_NUMBER,
                terms.bytes());
    }

    private FlatEntry entry(
            Scratch out, long timeMs, @Nullable Owner other, long toBalance, long toHeld, long toFees, Span ownKey) {
        byte[] into = out.with(mostEntryBytes());
        int headBytes = putHead(into, 0, timeMs, other, toBalance, toHeld, ownKey);
        Span bytes = new Span(into, 0, putTail(into, headBytes, toFees));
        Span id = other == null ? Span.EMPTY : other.id();
        return new FlatEntry(
                bytes,
                kind,
                timeMs,
                id,
                toBalance,
                toHeld,
                serial,
                holdS,
                reservation,
                version,
                toFees,
                terms,
                bytes.length() - headBytes);
    }
}
