package dev.tallowpay.harness.load;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/** The gateways that the harness's own requests pass over. Each try at a dead one would narrow its batch's window. */
final class DeadGateways {
    static final long PASSED_OVER_NANOS = SECONDS.toNanos(30);

    private final int gateways;
    private final RandomGenerator random;
    private final Map<Integer, Long> failedAt = new HashMap<>();

    DeadGateways(int gateways, RandomGenerator random) {
        this.gateways = gateways;
        this.random = random;
    }

    void failed(int gateway, long now) {
        failedAt.put(gateway, now);
    }

    void answered(int gateway) {
        failedAt.remove(gateway);
    }

    /** The preferred gateway, unless it is dead and another is not. */
    int choose(int preferred, long now) {
        failedAt.values().removeIf(at -> now - at >= PASSED_OVER_NANOS);
        int gateway = preferred;
        while (failedAt.size() < gateways && failedAt.containsKey(gateway)) {
            gateway = random.nextInt(gateways);
        }
        return gateway;
    }
}
