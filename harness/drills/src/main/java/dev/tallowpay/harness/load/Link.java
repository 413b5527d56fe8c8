package dev.tallowpay.harness.load;

import java.time.Duration;

/**
 * A device's own network and clock.
 *
 * @param latency added one way, to the request and again to the answer
 * @param readBytesPerSecond how fast it takes in an answer; 0 for no limit
 * @param clockOffset each device's clock is off by its own amount, up to this much either way
 * @param wrongClocksShare the share of the devices whose clocks are off
 * @param sticky whether it keeps to one gateway until that one fails it, or picks one for each attempt
 * @param roundRobin whether it knows only a balancer, which hands attempts to the gateways in turn
 */
public record Link(
        Duration latency,
        int readBytesPerSecond,
        Duration clockOffset,
        double wrongClocksShare,
        boolean sticky,
        boolean roundRobin) {
    public static final Link IDEAL = new Link(Duration.ZERO, 0, Duration.ZERO, 1, false, false);

    public Link {
        Require.that(!(sticky && roundRobin), "a device behind a round-robin balancer cannot be sticky");
        Require.that(!latency.isNegative(), "latency must not be negative");
        Require.that(readBytesPerSecond >= 0, "read speed must not be negative");
        Require.that(!clockOffset.isNegative(), "the clock offset must not be negative");
        Require.share("the share of wrong clocks", wrongClocksShare);
    }
}
