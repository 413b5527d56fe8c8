package dev.tallowpay.overload.admission;

import java.time.Duration;

/**
 * The room just now for callers who met silence, and so hold no slot. They ask before they send. They get the slots that
 * nobody comes for, since those that were given before the silence cannot be taken back.
 */
final class Invitations {
    /** Room is kept, and owed, for no longer than this. */
    private static final long MEMORY_NANOS = Duration.ofMillis(100).toNanos();

    /** For the whole fleet: the callers whom a server's stop cuts off are few, but ask together. */
    private static final double AT_ONCE = 20;

    /** A caller who was invited and has not come by then has gone. */
    private static final long COMES_NANOS = Duration.ofSeconds(2).toNanos();

    private long invited;
    private long invitedAt;
    private double room;
    private double perNano;
    private double depth;
    private long filledAt;

    Invitations(long now) {
        filledAt = now;
    }

    /** @param perSecond how many marked retries this server may get */
    void tick(double perSecond, int servers, long now) {
        fill(now);
        perNano = perSecond / 1e9;
        depth = Math.max(1, AT_ONCE / Math.max(1, servers - 1));
    }

    boolean invite(long now) {
        fill(now);
        if (room < 1) {
            return false;
        }
        room--;
        invited = (now - invitedAt < COMES_NANOS ? invited : 0) + 1;
        invitedAt = now;
        return true;
    }

    /** Counts a marked retry. One without a ticket may have been invited, and so counted already. */
    void retried(boolean ticket, long now) {
        if (!ticket && invited > 0 && now - invitedAt < COMES_NANOS) {
            invited--;
            return;
        }
        fill(now);
        room = Math.max(room - 1, -depth - perNano * MEMORY_NANOS);
    }

    private void fill(long now) {
        room = Math.min(depth, room + perNano * (now - filledAt));
        filledAt = now;
    }
}
