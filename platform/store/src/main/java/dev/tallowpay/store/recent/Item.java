package dev.tallowpay.store.recent;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.requests.FlatEntry;
import dev.tallowpay.store.table.Records;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * An entry or a settled key, as a segment holds it until it is sealed: two lengths, the sequence, the serial of its key
 * or zeros, the {@linkplain StorageKeys#owner owner's key}, and the message.
 */
record Item(byte[] page, int at) {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int OWNER_BYTES_AT = Integer.BYTES;
    private static final int SEQUENCE_AT = OWNER_BYTES_AT + Integer.BYTES;
    private static final int SERIAL_AT = SEQUENCE_AT + Long.BYTES;
    private static final int OWNER_AT = SERIAL_AT + Names.SERIAL_BYTES;

    /** In place of a serial. */
    static final byte[] NO_KEY = new byte[Names.SERIAL_BYTES];

    static int sizeOf(byte[] owner, Span message) {
        return OWNER_AT + owner.length + message.length();
    }

    static int sizeAt(ByteBuffer items, int at) {
        return OWNER_AT + items.getInt(at) + items.getInt(at + OWNER_BYTES_AT);
    }

    static long sequenceAt(ByteBuffer items, int at) {
        return items.getLong(at + SEQUENCE_AT);
    }

    void write(byte[] owner, long sequence, byte[] keySerial, Span message) {
        INT.set(page, at, message.length());
        INT.set(page, at + OWNER_BYTES_AT, owner.length);
        LONG.set(page, at + SEQUENCE_AT, sequence);
        Span.of(keySerial).copyTo(page, at + SERIAL_AT);
        message.copyTo(page, Span.of(owner).copyTo(page, at + OWNER_AT));
    }

    /** 0 for a settled key. */
    long sequence() {
        return (long) LONG.get(page, at + SEQUENCE_AT);
    }

    Span keySerial() {
        return new Span(page, at + SERIAL_AT, Names.SERIAL_BYTES);
    }

    Span owner() {
        return new Span(page, at + OWNER_AT, (int) INT.get(page, at + OWNER_BYTES_AT));
    }

    Span message() {
        return new Span(page, at + OWNER_AT + owner().length(), (int) INT.get(page, at));
    }

    int end() {
        return message().offset() + message().length();
    }

    Entry entry() {
        return Records.parse(Entry.parser(), message());
    }

    FlatEntry flatEntry() {
        return FlatEntry.parse(message(), true);
    }
}
