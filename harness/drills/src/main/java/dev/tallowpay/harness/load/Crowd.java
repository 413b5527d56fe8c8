package dev.tallowpay.harness.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tallowpay.harness.history.Catalog;
import dev.tallowpay.harness.history.Names;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The devices of one population that one lane plays, numbered from 0, and what each remembers. */
final class Crowd {
    private static final short NO_HOME = -1;

    final Population population;
    final int size;
    final Clocks clocks;

    private final Lane lane;
    private final int firstShopper;
    private final int stride;
    private final @Nullable RetryRule comparison;

    /** Of sticky devices; empty if they are not. */
    private final short[] homes;

    /** Null unless they choose their gateways as our client does. */
    private final @Nullable Devices devices;

    private int balancerTurn;

    Crowd(Lane lane, Population population, int firstShopper) {
        int turn = lane.turn();
        this.lane = lane;
        this.population = population;
        clocks = new Clocks(population);
        this.firstShopper = firstShopper + turn;
        stride = lane.turns();
        size = Math.ceilDiv(Math.max(0, population.devices() - turn), stride);
        RetryRule.Factory rules = lane.world.settings().comparison();
        comparison = rules == null ? null : rules.apply(size);
        homes = new short[population.link().sticky() ? size : 0];
        Arrays.fill(homes, NO_HOME);
        boolean choose = population.client() instanceof Client.Ours
                && (population.ownConnection()
                        || (comparison == null && !population.link().roundRobin()));
        devices = choose ? new Devices(lane, size, population.ownConnection()) : null;
    }

    /** Null unless it chooses its gateways as our client does. It is to be {@link Device#release released}. */
    @Nullable
    Device take(int device) {
        return devices == null ? null : devices.take(device);
    }

    /** Connects the devices one by one, over so many nanoseconds, or as fast as the gateways take them. */
    Source connecting(long from, long nanos) {
        return new Source() {
            private int next;

            @Override
            public void advance(long now) {
                for (; next < size && !lane.switchboard.busy() && now - from >= (double) nanos * next / size; next++) {
                    Device device = Objects.requireNonNull(take(next));
                    device.connections.to(device.connections.home().gateway());
                    device.release();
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

    /** Gives the call its device's clock, if this client dates its calls. Those of the rival policies do not. */
    void date(Call call, int device) {
        if (population.client() instanceof Client.Foreign foreign ? foreign.datesCalls() : comparison == null) {
            call.clocks = clocks;
            call.shopper = shopper(device);
        }
    }

    long patienceMillis(int device) {
        return population.patience().millis(Catalog.scramble(~shopper(device)));
    }

    /** The retry logic for one new request. */
    Retrying retrying(int device, int home, boolean write, long now) {
        boolean balanced = population.link().roundRobin();
        long patienceNanos = MILLISECONDS.toNanos(patienceMillis(device));
        Caller caller = balanced
                ? new Caller(population, device, patienceNanos, 1, 0)
                : new Caller(population, device, patienceNanos, lane.gateways(), home);
        Retrying client = switch (population.client()) {
            case Client.Foreign foreign -> new RuledRetrying(lane, caller, now, foreign);
            case Client.Ours _ when comparison != null -> new RuledRetrying(lane, caller, now, comparison);
            case Client.Ours _ -> new OurRetrying(lane, caller, write, now);
        };
        return balanced
                ? new Balanced(client, lane.gateways(), () -> Math.floorMod(balancerTurn++, lane.gateways()))
                : client;
    }

    /** Where a call begins that has no {@link Device}. */
    int home(int device) {
        return population.link().sticky() && homes[device] != NO_HOME ? homes[device] : lane.anyGateway();
    }

    /** A sticky device stays with the gateway that it tried last. */
    void settle(int device, Retrying ended) {
        if (population.link().sticky()) {
            homes[device] = (short) ended.gateway();
        }
    }
}
