package dev.tallowpay.harness.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tallowpay.client.connection.Connections;
import dev.tallowpay.client.connection.Home;
import dev.tallowpay.harness.history.Catalog;
import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.load.http.OwnConnection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The devices of one population that one lane plays, numbered from 0, and what each remembers. */
final class Crowd {
    private static final short NO_HOME = -1;

    final Population population;
    final int size;
    final Clocks clocks;

    private final int firstShopper;
    private final int stride;
    private final @Nullable RetryRule comparison;
    private final short[] homes;
    private final List<@Nullable Connections<OwnConnection>> devices;
    private int balancerTurn;

    Crowd(World world, int lane, Population population, int firstShopper) {
        int parts = world.settings().parts();
        int turn = lane * parts + world.part();
        this.population = population;
        clocks = new Clocks(population);
        this.firstShopper = firstShopper + turn;
        stride = world.lanes() * parts;
        size = Math.ceilDiv(Math.max(0, population.devices() - turn), stride);
        RetryRule.Factory rules = world.settings().comparison();
        comparison = rules == null ? null : rules.apply(size);
        homes = new short[size];
        Arrays.fill(homes, NO_HOME);
        devices = new ArrayList<>(Collections.nCopies(population.ownConnection() ? size : 0, null));
    }

    /** Null unless it has a connection of its own. */
    @Nullable
    Connections<OwnConnection> device(Lane lane, int index) {
        return devices.isEmpty() ? null : switchedOn(lane, index);
    }

    private Connections<OwnConnection> switchedOn(Lane lane, int index) {
        Connections<OwnConnection> device = devices.get(index);
        if (device == null) {
            device = new Connections<>(
                    new LaneTransport(lane), new Home(lane.gateways(), lane.random, System.nanoTime()));
            devices.set(index, device);
        }
        return device;
    }

    /** Connects the devices one by one, over so many nanoseconds, or as fast as the gateways take them. */
    Source connecting(Lane lane, long from, long nanos) {
        return new Source() {
            private int next;

            @Override
            public void advance(long now) {
                for (; next < size && !lane.switchboard.busy() && now - from >= (double) nanos * next / size; next++) {
                    Connections<OwnConnection> device = switchedOn(lane, next);
                    device.to(device.home().gateway());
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
    Retrying retrying(Lane lane, int device, boolean write, long now) {
        boolean balanced = population.link().roundRobin();
        long patienceNanos = MILLISECONDS.toNanos(patienceMillis(device));
        Caller caller = balanced
                ? new Caller(population, device, patienceNanos, 1, 0)
                : new Caller(population, device, patienceNanos, lane.gateways(), home(lane, device));
        Retrying client = switch (population.client()) {
            case Client.Foreign foreign -> new RuledRetrying(lane, caller, now, foreign);
            case Client.Ours _ when comparison != null -> new RuledRetrying(lane, caller, now, comparison);
            case Client.Ours _ -> new OurRetrying(lane, caller, write, now);
        };
        return balanced
                ? new Balanced(client, lane.gateways(), () -> Math.floorMod(balancerTurn++, lane.gateways()))
                : client;
    }

    int home(Lane lane, int device) {
        Connections<OwnConnection> connected = device(lane, device);
        if (connected != null) {
            return connected.start(0).gateway();
        }
        return homes[device] != NO_HOME ? homes[device] : lane.homeGateway(lane.random.nextDouble());
    }

    /** A sticky device stays with the gateway that it tried last. */
    void settle(int device, Retrying ended) {
        if (population.link().sticky()) {
            move(device, ended.gateway());
        }
    }

    /** Its calls begin there from now on, as our client's do once it has left a silent gateway. */
    void move(int device, int gateway) {
        homes[device] = (short) gateway;
    }
}
