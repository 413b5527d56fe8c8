package dev.tallowpay.harness.load;

import dev.tallowpay.client.Intention;
import dev.tallowpay.harness.load.http.OwnConnection;
import org.jspecify.annotations.Nullable;

/** A device that has a connection of its own, to the gateway that it tried last. */
final class Device {
    private final Lane lane;
    private int home;
    private long homeUntil;
    private @Nullable OwnConnection connection;

    /** It was switched on some time ago, so devices do not all move at once. */
    Device(Lane lane, long now) {
        this.lane = lane;
        home = lane.random.nextInt(lane.gateways());
        homeUntil = now + lane.random.nextLong(Intention.HOME_LIFETIME_NANOS);
    }

    /** Where a new request goes first. */
    int home(long now) {
        if (now - homeUntil >= 0) {
            home = lane.random.nextInt(lane.gateways());
            homeUntil = now + Intention.HOME_LIFETIME_NANOS;
        }
        return home;
    }

    /** A connection that is open or being dialed. */
    OwnConnection connectionTo(int gateway) {
        home = gateway;
        OwnConnection last = connection;
        if (last != null && last.gateway() == gateway && (last.open() || last.dialing())) {
            return last;
        }
        if (last != null) {
            last.leave();
        }
        OwnConnection fresh = lane.switchboard.dial(gateway);
        Timers.Timer timeout = Timers.of(fresh::close);
        lane.timers.set(timeout, System.nanoTime() + Intention.CONNECT_TIMEOUT.toNanos());
        fresh.whenDialed(_ -> timeout.cancel());
        connection = fresh;
        return fresh;
    }
}
