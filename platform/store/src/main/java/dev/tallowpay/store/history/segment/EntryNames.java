package dev.tallowpay.store.history.segment;

import static com.google.protobuf.CodedOutputStream.encodeZigZag64;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.EventDigests;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.requests.Parties;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What an entry is found by, a cursor included. It reads one entry after another, in place. */
public final class EntryNames {
    /** Of subjects, by the number of a party's field. */
    private static final byte[][] PREFIXES = IntStream.rangeClosed(0, Party.OTHER_FIELD_NUMBER)
            .mapToObj(role -> role == 0
                    ? new byte[0]
                    : new FieldWriter().presentSpan(role, Span.EMPTY).finish())
            .map(party -> Parties.subjectOf(Span.of(party)).toByteArray())
            .toArray(byte[][]::new);

    final EntryFields fields = new EntryFields();
    private final WireFields party = new WireFields(new byte[0], 0, 0);

    /** Null until it is worked out. */
    private byte @Nullable [] derivedSerial;

    /** The entry's time is counted from {@code baseMs}. */
    EntryNames read(byte[] array, int from, int until, long baseMs) {
        fields.read(array, from, until, baseMs);
        derivedSerial = null;
        return this;
    }

    public Entry.Kind kind() {
        return Entry.Kind.forNumber(fields.kind);
    }

    /** A serialized {@code Party}. */
    public Span counterparty() {
        return new Span(fields.bytes, fields.partyAt, fields.partyEnd - fields.partyAt);
    }

    public boolean hasKey() {
        return fields.keyAt < fields.keyEnd;
    }

    /** The one that it holds, or else its key's. */
    public Span serial() throws InvalidProtocolBufferException {
        return serial(!holdsASerial() && hasKey());
    }

    /** It must have a key. */
    public Span keySerial() throws InvalidProtocolBufferException {
        return serial(!holdsItsKeysSerial());
    }

    public boolean hasSerialOfItsKey() throws InvalidProtocolBufferException {
        return hasKey() && (holdsItsKeysSerial() || serial().hasBytesOf(keySerial()));
    }

    public long digest(EventDigests digests) throws InvalidProtocolBufferException {
        Span serial = serial();
        digests.begin(fields.kind, fields.timeMs, fields.change).add(serial.array(), serial.offset(), serial.length());
        party.reset(fields.bytes, fields.partyAt, fields.partyEnd);
        if (party.next()) {
            byte[] prefix = PREFIXES[party.number];
            digests.add(prefix, 0, prefix.length).add(fields.bytes, party.from, party.until - party.from);
        }
        return digests.end(fields.transitMs);
    }

    /** Whether a block leaves out the serial that it holds. */
    boolean hasSpareSerial() throws InvalidProtocolBufferException {
        return holdsASerial() && hasSerialOfItsKey();
    }

    /** As a plain block has it: dated from the block's base, and without a serial that follows from its key. It makes room. */
    void writePlain(long baseMs, BlockBuffer out) throws InvalidProtocolBufferException {
        out.makeRoom(fields.end - fields.afterTime);
        out.number(Entry.KIND_FIELD_NUMBER, fields.kind);
        out.number(Entry.TIME_MS_FIELD_NUMBER, encodeZigZag64(fields.timeMs - baseMs));
        out.copy(fields.bytes, fields.afterTime, hasSpareSerial() ? fields.afterHeldChange : fields.serialEnd);
        out.copy(fields.bytes, fields.serialEnd, fields.end);
    }

    private boolean holdsASerial() {
        return fields.serialAt < fields.serialEnd;
    }

    /** An order's serial is always that of its key, which saves a checkout a SHA-256. */
    private boolean holdsItsKeysSerial() {
        return fields.kind == Entry.Kind.ORDER_VALUE && holdsASerial();
    }

    /** It makes its result in one place, so that the compiler can do without the object. */
    private Span serial(boolean derived) throws InvalidProtocolBufferException {
        byte[] array = derived ? derivedSerial() : fields.bytes;
        int at = derived ? 0 : fields.serialAt;
        int length = derived ? array.length : fields.serialEnd - fields.serialAt;
        return new Span(array, at, length);
    }

    private byte[] derivedSerial() throws InvalidProtocolBufferException {
        if (derivedSerial == null) {
            Key key = Key.parser().parseFrom(fields.bytes, fields.keyAt, fields.keyEnd - fields.keyAt);
            derivedSerial = Names.serial(key.getText()).toByteArray();
        }
        return derivedSerial;
    }
}
