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

    static int sizeOf(byte[] owner, int messageBytes) {
        return OWNER_AT + owner.length + messageBytes;
    }

    static int sizeAt(ByteBuffer items, int at) {
        return sizeOf(items.getLong(at));
    }

    /** By its first eight bytes. */
    static int sizeOf(long lengths) {
        return OWNER_AT + (int) (lengths >>> Integer.SIZE) + (int) lengths;
    }

    static long sequenceAt(ByteBuffer items, int at) {
        return items.getLong(at + SEQUENCE_AT);
    }

    static Span ownerAt(ByteBuffer items, int at) {
        byte[] owner = new byte[items.getInt(at + OWNER_BYTES_AT)];
        items.get(at + OWNER_AT, owner);
        return Span.of(owner);
    }

    /** Returns where the message goes. Its length must then be {@linkplain #writeLengths written}. */
    static int writeHead(byte[] page, int at, byte[] owner, long sequence, byte[] keySerial) {
        LONG.set(page, at + SEQUENCE_AT, sequence);
        LONG.set(page, at + SERIAL_AT, (long) LONG.get(keySerial, 0));
        INT.set(page, at + SERIAL_AT + Long.BYTES, (int) INT.get(keySerial, Long.BYTES));
        System.arraycopy(owner, 0, page, at + OWNER_AT, owner.length);
        return at + OWNER_AT + owner.length;
    }

    static void writeLengths(byte[] page, int at, byte[] owner, int messageBytes) {
        LONG.set(page, at, (long) messageBytes << Integer.SIZE | owner.length);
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
