package dev.tallowpay.store.requests;

import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
import org.jspecify.annotations.Nullable;

/**
 * A movement of money of any kind, as the party that makes it sees it. Both of its entries are written from this.
 *
 * @param to null for a loss, which has one side
 * @param details the fields of an {@link Entry} from its serial to its status, which both sides have
 * @param version of its status; 0 if it has none
 * @param key serialized; no bytes, and no {@code keySerial}, if no caller asked for it
 */
public record Movement(
        int kind,
        @Nullable Owner to,
        long change,
        long heldChange,
        Span serial,
        Span details,
        long holdS,
        long reservation,
        long version,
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
                .build());
        return new Movement(
                own.getKindValue(),
                own.hasCounterparty() ? Owner.of(own.getCounterparty()) : null,
                own.getChange(),
                own.getHeldChange(),
                details.serial(),
                details.bytes(),
                details.holdS(),
                details.reservation(),
                details.version(),
                Span.of(own.getKey().toByteArray()),
                own.hasKey() ? Names.serial(own.getKey().getText()).toByteArray() : null);
    }

    /** It is good until the writer is used again, like the other. */
    public FlatEntry ownEntry(FieldWriter out, long timeMs) {
        return entry(out, timeMs, to, change, heldChange, key);
    }

    /** Held money leaves a shopper's balance or returns to it. */
    public FlatEntry othersEntry(FieldWriter out, long timeMs, Owner from) {
        long amount = -change - heldChange;
        return entry(out, timeMs, from, holdS == 0 ? amount : 0, holdS == 0 ? 0 : amount, Span.EMPTY);
    }

    private FlatEntry entry(
            FieldWriter out, long timeMs, @Nullable Owner other, long toBalance, long toHeld, Span ownKey) {
        out.integer(Entry.KIND_FIELD_NUMBER, kind).sint64(Entry.TIME_MS_FIELD_NUMBER, timeMs);
        if (other != null) {
            other.write(out, Entry.COUNTERPARTY_FIELD_NUMBER);
        }
        Span bytes = out.sint64(Entry.CHANGE_FIELD_NUMBER, toBalance)
                .sint64(Entry.HELD_CHANGE_FIELD_NUMBER, toHeld)
                .fields(details)
                .span(Entry.KEY_FIELD_NUMBER, ownKey)
                .lend();
        Span id = other == null ? Span.EMPTY : other.id();
        return new FlatEntry(bytes, kind, timeMs, id, toBalance, toHeld, serial, holdS, reservation, version);
    }
}
