package dev.tallowpay.overload;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import javax.crypto.Mac;

/**
 * Issues the proof of an appointment: a signed ticket for one intention and one time. Every office with the same
 * secret honours it, once. It serves where {@link RefusedKeys} cannot: for a read, and at a server that has forgotten
 * the key. A wrong clock costs a ticket its priority, and nothing else. Not thread-safe.
 */
public final class TicketOffice {
    /** What a ticket is worth. */
    public enum Standing {
        /** It is forged, spent, not due, or for another intention. */
        VOID,
        GOOD,
        /** Good, and older than this office, so its slot may be in a book that has been lost. */
        FROM_BEFORE_START
    }

    /** A ticket that is shown again and again stays among the latest. */
    private static final int SPENT_REMEMBERED = 1 << 14;

    private static final int SIGNED_BYTES = Long.BYTES + Integer.BYTES;
    private static final int TICKET_BYTES = SIGNED_BYTES + Long.BYTES;

    private final Clock clock;
    private final long epochNanos;
    private final Mac mac;
    private final RefusedKeys spent;
    private final long openedAt;

    /** For a server that stands alone. */
    public TicketOffice(Clock clock) {
        this(clock, randomSecret(), 0);
    }

    /** @param epochNanos what to add to {@code clock} for a time on which all the offices agree */
    public TicketOffice(Clock clock, byte[] secret, long epochNanos) {
        this.clock = clock;
        this.epochNanos = epochNanos;
        this.openedAt = clock.nanos();
        this.mac = Hmac.sha256(secret);
        this.spent = new RefusedKeys(SPENT_REMEMBERED, clock);
    }

    public String issue(long intention, long waitNanos) {
        ByteBuffer ticket = ByteBuffer.allocate(TICKET_BYTES)
                .putLong(clock.nanos() + epochNanos + waitNanos)
                .putInt((int) TimeUnit.NANOSECONDS.toMicros(waitNanos));
        ticket.putLong(sign(intention, ticket.array()));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(ticket.array());
    }

    /** Spends the ticket if it is genuine, unspent, due and for this intention. */
    public Standing redeem(String ticket, long intention) {
        ByteBuffer fields;
        try {
            fields = ByteBuffer.wrap(Base64.getUrlDecoder().decode(ticket));
        } catch (IllegalArgumentException notBase64) {
            return Standing.VOID;
        }
        if (fields.remaining() != TICKET_BYTES
                || !AppointmentBook.isDue(fields.getLong(0) - epochNanos - clock.nanos())) {
            return Standing.VOID;
        }
        long signature = fields.getLong(SIGNED_BYTES);
        if (signature != sign(intention, fields.array())) {
            return Standing.VOID;
        }
        boolean unspent = !spent.contains(signature);
        spent.add(signature, OptionalLong.empty());
        long issuedAt = fields.getLong(0) - epochNanos - TimeUnit.MICROSECONDS.toNanos(fields.getInt(Long.BYTES));
        if (!unspent) {
            return Standing.VOID;
        }
        return issuedAt - openedAt < 0 ? Standing.FROM_BEFORE_START : Standing.GOOD;
    }

    private long sign(long intention, byte[] ticket) {
        byte[] signed = ticket.clone();
        ByteBuffer.wrap(signed).putLong(SIGNED_BYTES, intention);
        return ByteBuffer.wrap(mac.doFinal(signed)).getLong();
    }

    private static byte[] randomSecret() {
        byte[] secret = new byte[32];
        new SecureRandom().nextBytes(secret);
        return secret;
    }
}
