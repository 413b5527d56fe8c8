package dev.tallowpay.store.history.segment;

import static com.google.protobuf.CodedInputStream.decodeZigZag64;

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

    private final WireFields fields = new WireFields(new byte[0], 0, 0);
    private byte[] bytes = {};
    private Entry.Kind kind = Entry.Kind.ORDER;
    private long timeMs;
    private long change;
    private long transitMs;
    private int afterTime;
    private int counterpartyAt;
    private int counterpartyBytes;
    private int serialAt;
    private int serialBytes;
    private int keyAt;
    private int keyBytes;

    /** Null until it is worked out. */
    private byte @Nullable [] derivedSerial;

    /** The entry's time is counted from {@code baseMs}. */
    EntryNames read(byte[] array, int from, int until, long baseMs) {
        bytes = array;
        kind = Entry.Kind.ORDER;
        timeMs = baseMs;
        change = 0;
        transitMs = 0;
        afterTime = from;
        counterpartyBytes = 0;
        serialBytes = 0;
        keyBytes = 0;
        counterpartyAt = from;
        serialAt = from;
        derivedSerial = null;
        WireFields field = fields;
        for (field.reset(array, from, until); field.next(); ) {
            switch (field.number) {
                case Entry.KIND_FIELD_NUMBER -> {
                    kind = Entry.Kind.forNumber((int) field.varint);
                    afterTime = field.until;
                }
                case Entry.TIME_MS_FIELD_NUMBER -> {
                    timeMs = baseMs + decodeZigZag64(field.varint);
                    afterTime = field.until;
                }
                case Entry.COUNTERPARTY_FIELD_NUMBER -> {
                    counterpartyAt = field.from;
                    counterpartyBytes = (int) field.varint;
                }
                case Entry.SERIAL_FIELD_NUMBER -> {
                    serialAt = field.from;
                    serialBytes = (int) field.varint;
                }
                case Entry.KEY_FIELD_NUMBER -> {
                    keyAt = field.from;
                    keyBytes = (int) field.varint;
                }
                case Entry.CHANGE_FIELD_NUMBER -> change = decodeZigZag64(field.varint);
                case Entry.TRANSIT_MS_FIELD_NUMBER -> transitMs = decodeZigZag64(field.varint);
                default -> {}
            }
        }
        return this;
    }

    public Entry.Kind kind() {
        return kind;
    }

    /** A serialized {@code Party}. */
    public Span counterparty() {
        return new Span(bytes, counterpartyAt, counterpartyBytes);
    }

    public boolean hasKey() {
        return keyBytes > 0;
    }

    /** The one that it holds, or else its key's. */
    public Span serial() throws InvalidProtocolBufferException {
        return serial(serialBytes == 0 && hasKey());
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
        digests.begin(kind.getNumber(), timeMs, change).add(serial.array(), serial.offset(), serial.length());
        fields.reset(bytes, counterpartyAt, counterpartyAt + counterpartyBytes);
        if (fields.next()) {
            byte[] prefix = PREFIXES[fields.number];
            digests.add(prefix, 0, prefix.length).add(bytes, fields.from, fields.until - fields.from);
        }
        return digests.end(transitMs);
    }

    long timeMs() {
        return timeMs;
    }

    /** Where its fields but the kind and the time begin. */
    int afterTime() {
        return afterTime;
    }

    Span storedSerial() {
        return new Span(bytes, serialAt, serialBytes);
    }

    /** An order's serial is always that of its key, which saves a checkout a SHA-256. */
    private boolean holdsItsKeysSerial() {
        return kind == Entry.Kind.ORDER && serialBytes > 0;
    }

    /** It makes its result in one place, so that the compiler can do without the object. */
    private Span serial(boolean derived) throws InvalidProtocolBufferException {
        byte[] array = derived ? derivedSerial() : bytes;
        int at = derived ? 0 : serialAt;
        int length = derived ? array.length : serialBytes;
        return new Span(array, at, length);
    }

    private byte[] derivedSerial() throws InvalidProtocolBufferException {
        if (derivedSerial == null) {
            derivedSerial = Names.serial(
                            Key.parser().parseFrom(bytes, keyAt, keyBytes).getText())
                    .toByteArray();
        }
        return derivedSerial;
    }
}
