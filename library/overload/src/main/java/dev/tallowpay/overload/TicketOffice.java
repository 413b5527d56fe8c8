package dev.tallowpay.overload;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Base64;
import java.util.BitSet;
import javax.crypto.Mac;

/**
 * Issues the proof of an appointment: a signed ticket, good once, for one intention and one time.
 *
 * <p>Only the office that issued a ticket honours it. That is what makes "once" and "on time" exact
 * without a shared clock or shared state; anywhere else the holder is an ordinary walk-in. Thread-safe.
 */
public final class TicketOffice {
    private static final long EARLY_NANOS = Duration.ofMillis(50).toNanos();
    private static final long LATE_NANOS = Duration.ofSeconds(3).toNanos();

    /** More serial numbers than one process can issue within the book's horizon. */
    private static final int SERIALS = 1 << 22;

    private static final int TICKET_BYTES = Long.BYTES + Integer.BYTES + Long.BYTES;

    private final Clock clock;
    private final long openedAt;
    private final Mac mac;
    private final BitSet unspent = new BitSet();
    private int nextSerial;

    public TicketOffice(Clock clock) {
        this.clock = clock;
        this.openedAt = clock.nanos();
        byte[] key = new byte[32];
        new SecureRandom().nextBytes(key);
        mac = Hmac.sha256(key);
    }

    public synchronized String issue(long intention, long waitNanos) {
        long slot = clock.nanos() - openedAt + waitNanos;
        int serial = nextSerial;
        nextSerial = (serial + 1) % SERIALS;
        unspent.set(serial);
        ByteBuffer ticket =
                ByteBuffer.allocate(TICKET_BYTES).putLong(slot).putInt(serial).putLong(sign(intention, slot, serial));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(ticket.array());
    }

    /** Spends the ticket if it is genuine, unspent, due and for this intention. */
    public synchronized boolean redeem(String ticket, long intention) {
        ByteBuffer fields;
        try {
            fields = ByteBuffer.wrap(Base64.getUrlDecoder().decode(ticket));
        } catch (IllegalArgumentException notBase64) {
            return false;
        }
        if (fields.remaining() != TICKET_BYTES) {
            return false;
        }
        long slot = fields.getLong();
        int serial = fields.getInt();
        long lateness = clock.nanos() - openedAt - slot;
        if (fields.getLong() != sign(intention, slot, serial)
                || lateness < -EARLY_NANOS
                || lateness > LATE_NANOS
                || !unspent.get(serial)) {
            return false;
        }
        unspent.clear(serial);
        return true;
    }

    private long sign(long intention, long slot, int serial) {
        ByteBuffer fields = ByteBuffer.allocate(TICKET_BYTES)
                .putLong(intention)
                .putLong(slot)
                .putInt(serial);
        return ByteBuffer.wrap(mac.doFinal(fields.array())).getLong();
    }
}
