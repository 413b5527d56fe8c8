package dev.tallowpay.store.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.store.api.v4.Entry;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Ties a cursor to its event. A restore or an accepted loss gives sequences out again, so a sequence alone may name an event
 * that the reader never saw. Users store cursors, so the digest of an event must never change.
 * It covers the time at which the event was posted, which is later for all that follows a loss.
 */
public final class EventDigests {
    /** Of a cursor that is only a sequence. No event has it. */
    public static final long NONE = 0;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final ShortSha256 sha256 = ShortSha256.ofThisThread();
    private byte[] text = new byte[128];
    private int size;

    /** For entries that are not parsed, on the thread that calls this. */
    public EventDigests() {}

    public static long of(Entry entry) {
        byte[] serial = entry.getSerial().toByteArray();
        byte[] counterparty = Names.subject(entry.getCounterparty()).getBytes(UTF_8);
        return new EventDigests()
                .begin(entry.getKindValue(), entry.getTimeMs(), entry.getChange())
                .add(serial, 0, serial.length)
                .add(counterparty, 0, counterparty.length)
                .end(entry.getTransitMs());
    }

    /** Then add the serial, and the counterparty's subject. */
    public EventDigests begin(int kind, long timeMs, long change) {
        WORD.set(text, 0, (long) kind);
        WORD.set(text, Long.BYTES, timeMs);
        WORD.set(text, 2 * Long.BYTES, change);
        size = 3 * Long.BYTES;
        return this;
    }

    public EventDigests add(byte[] bytes, int from, int length) {
        if (size + length + 1 + Long.BYTES > text.length) {
            text = Arrays.copyOf(text, 2 * (size + length));
        }
        System.arraycopy(bytes, from, text, size, length);
        size += length;
        return this;
    }

    public long end(long transitMs) {
        if (transitMs != 0) {
            text[size] = 0;
            WORD.set(text, size + 1, transitMs);
            size += 1 + Long.BYTES;
        }
        sha256.replace(text, size);
        return (long) WORD.get(text, 0) | 1;
    }
}
