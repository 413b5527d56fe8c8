package dev.tallowpay.gateway.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tallowpay.overload.RefusedKeys;
import java.nio.ByteBuffer;

/** A refused key as gateways tell each other of it. Its time counts from the message, so they need no common clock. */
final class RefusalRecords {
    static final int BYTES = Long.BYTES + Integer.BYTES;

    private RefusalRecords() {}

    static void write(ByteBuffer to, long intention, boolean booked, long atNanos) {
        to.putLong(intention).putInt((int) NANOSECONDS.toMillis(atNanos) << 1 | (booked ? 1 : 0));
    }

    static void read(ByteBuffer from, RefusedKeys.Listener listener) {
        while (from.hasRemaining()) {
            long intention = from.getLong();
            int time = from.getInt();
            listener.refused(intention, (time & 1) != 0, MILLISECONDS.toNanos(time >> 1));
        }
    }
}
