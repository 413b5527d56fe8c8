package dev.tallowpay.harness.load;

import dev.tallowpay.harness.history.Catalog;
import dev.tallowpay.harness.load.http.Lookout;
import io.netty.util.collection.IntObjectMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives devices that share sockets the news that standby connections of their own would bring. A few {@link Lookout}s hear it
 * for each gateway. A gateway tells its devices one by one, so each hears as late as if a whole zone were unfit.
 */
final class SharedStandbys {
    /** The devices of an unfit gateway move to so many others, for each lane. */
    private static final int LOOKOUTS = 4;

    /** A gateway's pace: so many devices a second, or this part of its connections. */
    private static final double LEAST_TOLD_PER_S = 800;

    private static final double PART_TOLD_PER_S = 1.0 / 25;
    private static final int TURNS = 1_024;

    private final Devices devices;
    private final Lane lane;
    private final IntObjectMap<Device> awake;
    private final @Nullable Lookout[] lookouts;
    private final long nanosPerTurn;

    SharedStandbys(Devices devices, IntObjectMap<Device> awake) {
        this.devices = devices;
        this.awake = awake;
        lane = devices.lane;
        lookouts = new Lookout[lane.gateways() * LOOKOUTS];
        // Each gateway is home to so many, and stands by for as many again, of whom half are from one zone.
        double homed = (double) lane.world.devices() / lane.gateways();
        double seconds = homed / 2 / Math.max(LEAST_TOLD_PER_S, PART_TOLD_PER_S * 2 * homed);
        nanosPerTurn = (long) (seconds * 1e9 / TURNS);
    }

    /** Brings a device that is awake up to date. */
    void tell(Device device) {
        Lookout lookout = lookoutOf(device);
        boolean news = (lookout.unfitName() != 0) != (device.warnedBy() != null);
        if (news && lane.tickedAt() - turnOf(device, lookout) >= 0) {
            device.hear(lookout);
        }
    }

    private Lookout lookoutOf(Device device) {
        Lookout warner = device.warnedBy();
        if (warner != null) {
            return warner;
        }
        int home = device.connections.home().gateway();
        int place = home * LOOKOUTS + device.index % LOOKOUTS;
        Lookout lookout = lookouts[place];
        if (lookout == null) {
            lookout = lane.lookOutFor(home, this::spread);
            lookouts[place] = lookout;
        }
        return lookout;
    }

    private long turnOf(Device device, Lookout lookout) {
        return lookout.newsAt() + Math.floorMod(Catalog.scramble(device.index), TURNS) * nanosPerTurn;
    }

    /** Devices at rest hear when they wake. */
    private void spread(Lookout lookout) {
        for (Device device : awake.values()) {
            if (lookoutOf(device).equals(lookout)) {
                int index = device.index;
                lane.timers.set(Timers.of(() -> tellIfAwake(index)), turnOf(device, lookout));
            }
        }
    }

    private void tellIfAwake(int index) {
        Device device = awake.get(index);
        if (device != null) {
            device.hear(lookoutOf(device));
            devices.restIfIdle(device);
        }
    }
}
