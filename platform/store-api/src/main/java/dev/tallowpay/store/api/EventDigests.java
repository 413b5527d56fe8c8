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
        MessageDigest digest = Names.newSha256();
        digest.update(ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(entry.getKindValue())
                .putLong(entry.getTimeMs())
                .putLong(entry.getChange())
                .array());
        digest.update(entry.getSerial().toByteArray());
        digest.update(Names.subject(entry.getCounterparty()).getBytes(UTF_8));
        if (entry.getTransitMs() != 0) {
            digest.update(ByteBuffer.allocate(1 + Long.BYTES)
                    .put((byte) 0)
                    .putLong(entry.getTransitMs())
                    .array());
        }
        return ByteBuffer.wrap(digest.digest()).getLong() | 1;
    }
}
