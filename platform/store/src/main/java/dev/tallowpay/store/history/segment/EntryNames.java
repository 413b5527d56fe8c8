package dev.tallowpay.store.history.segment;

import static com.google.protobuf.CodedInputStream.decodeZigZag64;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.EventDigests;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.requests.Parties;
import java.nio.ByteBuffer;

/**
 * What an entry is found by, a cursor included.
 *
 * @param counterparty a serialized {@code Party}
 * @param key a serialized {@link Key}; no bytes if it has none
 */
public record EntryNames(
        Entry.Kind kind, Span counterparty, Span storedSerial, Span key, long timeMs, long change, long transitMs) {
    /** The entry's time is counted from {@code baseMs}. */
    static EntryNames read(WireFields entry, long baseMs) {
        Entry.Kind kind = Entry.Kind.ORDER;
        Span counterparty = Span.EMPTY;
        Span serial = Span.EMPTY;
        Span key = Span.EMPTY;
        long timeMs = 0;
        long change = 0;
        long transitMs = 0;
        while (entry.next()) {
            switch (entry.number) {
                case Entry.KIND_FIELD_NUMBER -> kind = Entry.Kind.forNumber((int) entry.varint);
                case Entry.COUNTERPARTY_FIELD_NUMBER -> counterparty = entry.contents();
                case Entry.SERIAL_FIELD_NUMBER -> serial = entry.contents();
                case Entry.KEY_FIELD_NUMBER -> key = entry.contents();
                case Entry.TIME_MS_FIELD_NUMBER -> timeMs = decodeZigZag64(entry.varint);
                case Entry.CHANGE_FIELD_NUMBER -> change = decodeZigZag64(entry.varint);
                case Entry.TRANSIT_MS_FIELD_NUMBER -> transitMs = decodeZigZag64(entry.varint);
                default -> {}
            }
        }
        return new EntryNames(kind, counterparty, serial, key, baseMs + timeMs, change, transitMs);
    }

    public long digest() throws InvalidProtocolBufferException {
        return EventDigests.of(
                kind.getNumber(), timeMs, change, transitMs, wrap(serial()), wrap(Parties.subjectOf(counterparty)));
    }

    private static ByteBuffer wrap(Span bytes) {
        return ByteBuffer.wrap(bytes.array(), bytes.offset(), bytes.length());
    }

    public Span serial() throws InvalidProtocolBufferException {
        return storedSerial.length() > 0 ? storedSerial : keySerial();
    }

    /** No bytes if it has no key. An order's serial is always that of its key, which saves a checkout a SHA-256. */
    public Span keySerial() throws InvalidProtocolBufferException {
        if (key.length() == 0) {
            return Span.EMPTY;
        }
        if (kind == Entry.Kind.ORDER && storedSerial.length() > 0) {
            return storedSerial;
        }
        Key parsed = Key.parser().parseFrom(key.array(), key.offset(), key.length());
        return Span.of(Names.serial(parsed.getText()).toByteArray());
    }

    public boolean hasSerialOfItsKey() throws InvalidProtocolBufferException {
        return key.length() > 0 && serial().hasBytesOf(keySerial());
    }
}
