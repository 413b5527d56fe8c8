package dev.tallowpay.harness.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tallowpay.harness.history.Catalog;
import dev.tallowpay.harness.history.Names;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The devices of one population that one lane plays, numbered from 0, and what each remembers. */
final class Crowd {
    private static final short NO_HOME = -1;

    final Population population;
    final int size;

    private final int firstShopper;
    private final int stride;
    private final @Nullable RetryRule comparison;
    private final short[] homes;
    private final @Nullable Device[] devices;
    private int balancerTurn;

    Crowd(World world, int lane, Population population, int firstShopper) {
        int parts = world.settings().parts();
        int turn = lane * parts + world.part();
        this.population = population;
        this.firstShopper = firstShopper + turn;
        stride = world.lanes() * parts;
        size = Math.ceilDiv(Math.max(0, population.devices() - turn), stride);
        RetryRule.Factory rules = world.settings().comparison();
        comparison = rules == null ? null : rules.apply(size);
        homes = new short[population.link().sticky() ? size : 0];
        Arrays.fill(homes, NO_HOME);
        devices = new Device[population.ownConnection() ? size : 0];
    }

    /** Null unless it has a connection of its own. */
    @Nullable
    Device device(Lane lane, int index) {
        if (devices.length == 0) {
            return null;
        }
        if (devices[index] == null) {
            devices[index] = new Device(lane, System.nanoTime());
        }
        return devices[index];
    }

    /** Connects the devices one by one, over so many nanoseconds, or as fast as the gateways take them. */
    Source connecting(Lane lane, long from, long nanos) {
        return new Source() {
            private int next;

            @Override
            public void advance(long now) {
                for (; next < size && !lane.switchboard.busy() && now - from >= (double) nanos * next / size; next++) {
                    if (devices[next] == null) {
                        Device device = new Device(lane, now);
                        devices[next] = device;
                        device.connectionTo(device.home(now));
                    }
                }
            }
        };
    }

    /** The share of the population's traffic that falls to this lane. */
    double share() {
        return (double) size / population.devices();
    }

    int shopper(int device) {
        return Names.shopper(firstShopper + device * stride);
    }

    /** How far ahead this device's clock is. */
    long clockOffsetNanos(int device) {
        long most = population.link().clockOffset().toNanos();
        return Math.floorMod(Catalog.scramble(shopper(device)), 2 * most + 1) - most;
    }

    long patienceMillis(int device) {
        return population.patience().millis(Catalog.scramble(~shopper(device)));
    }

    /** The retry logic for one new request. */
    Retrying retrying(Lane lane, int device, boolean write, long now) {
        boolean balanced = population.link().roundRobin();
        long patienceNanos = MILLISECONDS.toNanos(patienceMillis(device));
        Caller caller = balanced
                ? new Caller(population, device, patienceNanos, 1, 0)
                : new Caller(population, device, patienceNanos, lane.gateways(), home(lane, device));
        Retrying client = switch (population.client()) {
            case Client.Foreign foreign -> new RuledRetrying(lane, caller, now, foreign);
            case Client.Ours _ when comparison != null -> new RuledRetrying(lane, caller, now, comparison);
            case Client.Ours ours -> new OurRetrying(lane, caller, ours, write, now);
        };
        return balanced
                ? new Balanced(client, lane.gateways(), () -> Math.floorMod(balancerTurn++, lane.gateways()))
                : client;
    }

    int home(Lane lane, int device) {
        Device connected = device(lane, device);
        if (connected != null) {
            return connected.home(System.nanoTime());
        }
        boolean known = homes.length > 0 && homes[device] != NO_HOME;
        return known ? homes[device] : lane.homeGateway(lane.random.nextDouble());
    }

    /** A sticky device stays with the gateway that it tried last. */
    void settle(int device, Retrying ended) {
        if (homes.length > 0) {
            homes[device] = (short) ended.gateway();
        }
    }
}
