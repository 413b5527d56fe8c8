package dev.tallowpay.harness.load;

import dev.tallowpay.client.connection.Connections;
import dev.tallowpay.client.connection.Home;
import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One lane's devices of a population that choose gateways as our client does. One that shares sockets is eight bytes for
 * as long as nothing is going on, and a {@link Device} only while something is.
 */
final class Devices {
    /** For each gateway. More than the calls that are under way while all is well. */
    private static final int MOST_SPARES = 4_096;

    final Lane lane;
    final boolean ownSockets;

    private final IntSupplier anyGateway;
    private final IntObjectHashMap<Device> awake = new IntObjectHashMap<>();

    /** {@link Connections#RESTLESS} for those that are awake, or have yet to be switched on. */
    private final long[] resting;

    /** By gateway: objects whose devices have gone to rest. Waking another in one allocates nothing, and finds it in the cache. */
    private final List<ArrayDeque<Device>> spares;

    /** Null if each device has a standby connection of its own. */
    private final @Nullable SharedStandbys standbys;

    Devices(Lane lane, int size, boolean ownSockets) {
        this.lane = lane;
        this.ownSockets = ownSockets;
        anyGateway = ownSockets ? () -> lane.random.nextInt(lane.gateways()) : lane::anyGateway;
        resting = new long[size];
        standbys = ownSockets ? null : new SharedStandbys(this, awake);
        spares = Stream.generate(ArrayDeque<Device>::new).limit(lane.gateways()).toList();
    }

    /** It is to be {@link Device#release released}. */
    Device take(int index) {
        long rest = resting[index];
        Device device = rest == Connections.RESTLESS ? awake.get(index) : null;
        if (device == null) {
            device = woken(rest == Connections.RESTLESS ? newHome().rest(lane.tickedAt()) : rest);
            device.index = index;
            device.calls = 0;
            resting[index] = Connections.RESTLESS;
            awake.put(index, device);
        }
        device.calls++;
        if (standbys != null) {
            standbys.tell(device);
        }
        return device;
    }

    private Device woken(long rest) {
        Device spare = spares.get(Home.gatewayOf(rest)).pollLast();
        Home home = spare != null ? spare.connections.home() : newHome();
        home.wake(rest);
        return spare != null ? spare : new Device(this, home);
    }

    private Home newHome() {
        return new Home(lane.gateways(), lane.random, anyGateway, lane.tickedAt());
    }

    void restIfIdle(Device device) {
        long rest = ownSockets || device.calls != 0 ? Connections.RESTLESS : device.connections.rest();
        if (rest == Connections.RESTLESS) {
            return;
        }
        device.calls = Device.NOBODYS;
        awake.remove(device.index);
        resting[device.index] = rest;
        ArrayDeque<Device> sameGateway = spares.get(Home.gatewayOf(rest));
        // A connection remembers its dial, which was no other device's.
        if (!device.hasDialed() && sameGateway.size() < MOST_SPARES) {
            sameGateway.add(device);
        }
    }
}
