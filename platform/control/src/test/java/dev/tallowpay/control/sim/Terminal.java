package dev.tallowpay.control.sim;

import static dev.tallowpay.control.sim.World.MILLIS;

import dev.tallowpay.control.admin.Admin;
import dev.tallowpay.control.admin.Bootstrap;
import dev.tallowpay.control.admin.Calls;
import dev.tallowpay.control.node.ViewCache;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Envelope;

/** An operator's command, which is a process on one of the hosts. */
final class Terminal extends Program {
    final Calls calls;

    Terminal(Machine machine, int port) {
        super(machine, port, copyOf(machine.view()));
        calls = new Calls(env);
        start(100 * MILLIS);
    }

    private static ViewCache copyOf(ClusterState view) {
        ViewCache cache = new Volume().cache("command");
        cache.offer(view);
        return cache;
    }

    Admin admin() {
        return new Admin(calls, sim.contact, cache.view(), response -> cache.offer(response.getState()));
    }

    Bootstrap bootstrap() {
        return new Bootstrap(calls, env.random());
    }

    @Override
    void tick() {
        // The link key may change under a command, before any answer has told it so.
        if (machine.isUp()) {
            cache.offer(machine.view());
        }
        calls.tick();
    }

    @Override
    void receive(Envelope envelope) {
        calls.receive(envelope);
    }
}
