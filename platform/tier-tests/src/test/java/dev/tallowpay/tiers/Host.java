package dev.tallowpay.tiers;

import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.sim.VirtualLoop;
import dev.tallowpay.rpc.sim.VirtualTime;
import org.jspecify.annotations.Nullable;

/** A simulated process that the {@link Network} can call. */
final class Host extends VirtualLoop {
    @Nullable
    Service handler;

    Host(VirtualTime time) {
        super(time);
    }
}
