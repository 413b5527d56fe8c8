package dev.tallowpay.harness.load;

import dev.tallowpay.client.connection.Connections;
import dev.tallowpay.client.connection.Dial;
import dev.tallowpay.client.connection.Home;
import dev.tallowpay.client.connection.Transport;
import dev.tallowpay.harness.load.http.DeviceConnection;
import dev.tallowpay.harness.load.http.Lookout;
import dev.tallowpay.harness.load.http.SharedConnection;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A device that is awake: the client library's logic for choosing and keeping gateways, and what that runs on. */
final class Device extends Timers.Timer implements Transport<DeviceConnection> {
    /** The {@link #calls} of an object whose device has gone to rest. */
    static final int NOBODYS = -1;

    final Connections<DeviceConnection> connections;
    int index;

    /** How many calls hold this object. */
    int calls;

    private final Devices devices;
    private final Lane lane;

    /** Nearly always there is one task, whose timer is the device itself. */
    private @Nullable Runnable task;

    private boolean hasDialed;

    /** Of a device that shares sockets: both are null unless the last news was that its home is unfit. */
    private @Nullable SharedConnection standby;

    private @Nullable Lookout warnedBy;

    Device(Devices devices, Home home) {
        this.devices = devices;
        lane = devices.lane;
        connections = new Connections<>(this, home);
        if (!ownsSockets()) {
            connections.adopt(shared(home.gateway()));
        }
    }

    boolean ownsSockets() {
        return devices.ownSockets;
    }

    boolean hasDialed() {
        return hasDialed;
    }

    @Nullable
    Lookout warnedBy() {
        return warnedBy;
    }

    /** Hears the lookout's latest news. A standby does nothing until then, so the device gets it only now. */
    void hear(Lookout lookout) {
        if (standby != null && lookout.unfitName() == 0) {
            standby.tell(0);
            standby = null;
            warnedBy = null;
        } else if (standby == null && lookout.unfitName() != 0) {
            SharedConnection second = shared(lookout.post());
            if (connections.adoptStandby(second, lookout.unfitName())) {
                hasDialed = true;
                standby = second;
                warnedBy = lookout;
                second.tell(lookout.unfitName());
            }
        }
    }

    /** A call has no more use for it. */
    void release() {
        calls--;
        devices.restIfIdle(this);
    }

    @Override
    public int gateways() {
        return lane.gateways();
    }

    @Override
    public DeviceConnection dial(int gateway) {
        hasDialed = true;
        if (ownsSockets()) {
            return lane.switchboard.dial(gateway);
        }
        SharedConnection connection = shared(gateway);
        after(Dial.CONNECT_TIMEOUT.toNanos(), connection.dial());
        return connection;
    }

    private SharedConnection shared(int gateway) {
        return new SharedConnection(gateway, lane.gateway(gateway));
    }

    @Override
    public void after(long nanos, Runnable later) {
        if (task == null) {
            task = later;
            lane.timers.set(this, nanos() + nanos);
        } else {
            lane.timers.set(Timers.of(later), nanos() + nanos);
        }
    }

    @Override
    void fire() {
        Runnable due = Objects.requireNonNull(task);
        task = null;
        due.run();
        devices.restIfIdle(this);
    }

    @Override
    public RandomGenerator random() {
        return lane.random;
    }

    /** Only a real dial is timed to better than a tick. */
    @Override
    public long nanos() {
        return ownsSockets() ? System.nanoTime() : lane.tickedAt();
    }
}
