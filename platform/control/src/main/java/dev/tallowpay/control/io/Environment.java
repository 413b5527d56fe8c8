package dev.tallowpay.control.io;

import dev.tallowpay.control.wire.Endpoint;
import dev.tallowpay.control.wire.Envelope;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * All that this module's parts know of their process, but for its disk. They have no threads or timers: the process
 * calls their {@code tick} and {@code receive} on one thread, which may wait for a disk.
 *
 * @param self where this process listens
 * @param nanos a monotonic clock
 * @param random makes secrets, so outside tests it is a {@link java.security.SecureRandom}
 */
public record Environment(Endpoint self, LongSupplier nanos, RandomGenerator random, Transport transport) {
    public long now() {
        return nanos.getAsLong();
    }

    public void send(Endpoint to, Envelope.Builder envelope) {
        transport.send(to, envelope.setFrom(self).build());
    }
}
