package dev.tallowpay.store.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.store.api.v4.Entry;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/**
 * Ties a cursor to its event. A restore or an accepted loss gives sequences out again, so a sequence alone may name an event
 * that the reader never saw. Users store cursors, so the digest of an event must never change.
 * It covers the time at which the event was posted, which is later for all that follows a loss.
 */
public final class EventDigests {
    /** Of a cursor that is only a sequence. No event has it. */
    public static final long NONE = 0;

    private EventDigests() {}

    public static long of(Entry entry) {
        return of(
                entry.getKindValue(),
                entry.getTimeMs(),
                entry.getChange(),
                entry.getTransitMs(),
                entry.getSerial().asReadOnlyByteBuffer(),
                UTF_8.encode(Names.subject(entry.getCounterparty())));
    }

    /** For an entry that is not parsed. The counterparty is given by its subject. */
    public static long of(
            int kind, long timeMs, long change, long transitMs, ByteBuffer serial, ByteBuffer counterparty) {
        ByteBuffer text = ByteBuffer.allocate(4 * Long.BYTES + 1 + serial.remaining() + counterparty.remaining())
                .putLong(kind)
                .putLong(timeMs)
                .putLong(change)
                .put(serial)
                .put(counterparty);
        if (transitMs != 0) {
            text.put((byte) 0).putLong(transitMs);
        }
        MessageDigest digest = Names.SHA_256.get();
        digest.update(text.flip());
        return ByteBuffer.wrap(digest.digest()).getLong() | 1;
    }
}
