package dev.tallowpay.harness.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tallowpay.harness.history.Catalog;
import dev.tallowpay.overload.CallDates;
import dev.tallowpay.policies.record.HarnessClock;
import io.netty.util.collection.LongObjectHashMap;
import java.time.Instant;

/**
 * The wall clocks of one lane's devices of a population, and what each has learned of the gateways' clocks. Only a device
 * that has corrected its clock takes any memory.
 */
final class Clocks {
    private static final int SHARE_STEPS = 1 << 20;

    private final Link link;
    private final Client client;

    /** Unix time less {@link System#nanoTime}. */
    private final long epochNanos = HarnessClock.nanosAt(Instant.now()) - System.nanoTime();

    private final LongObjectHashMap<Long> offsetsMillis = new LongObjectHashMap<>();

    Clocks(Population population) {
        link = population.link();
        client = population.client();
    }

    /** How far ahead this shopper's clock is. */
    long aheadNanos(int shopper) {
        long most = link.clockOffset().toNanos();
        if (most == 0) {
            return 0;
        }
        long draw = Catalog.scramble(shopper);
        boolean wrong = Math.floorMod(Catalog.scramble(draw), SHARE_STEPS) < link.wrongClocksShare() * SHARE_STEPS;
        return wrong ? Math.floorMod(draw, 2 * most + 1) - most : 0;
    }

    /** The {@code Began-Ms} header, for this gateway, of a call that began at this moment. */
    long beganMillis(int shopper, int gateway, long beganAt) {
        return CallDates.began(ownMillis(shopper, beganAt), offsetMillis(shopper, gateway));
    }

    /** An answer with {@code Now-Ms} has reached the device. */
    void heard(int shopper, int gateway, long nowMillis, long roundTripNanos, long now) {
        if (client instanceof Client.Ours) {
            long offset = offsetMillis(shopper, gateway);
            long corrected = CallDates.corrected(offset, nowMillis, ownMillis(shopper, now), roundTripNanos);
            if (corrected != offset) {
                offsetsMillis.put(key(shopper, gateway), Long.valueOf(corrected));
            }
        }
    }

    private long ownMillis(int shopper, long at) {
        return NANOSECONDS.toMillis(epochNanos + at + aheadNanos(shopper));
    }

    private long offsetMillis(int shopper, int gateway) {
        Long offset = offsetsMillis.isEmpty() ? null : offsetsMillis.get(key(shopper, gateway));
        return offset == null ? 0 : offset;
    }

    /** A balancer is one address to its callers. The map does not spread its keys, so they are scrambled, one to one. */
    private long key(int shopper, int gateway) {
        return Catalog.scramble((long) shopper << 32 | (link.roundRobin() ? 0 : gateway));
    }
}
