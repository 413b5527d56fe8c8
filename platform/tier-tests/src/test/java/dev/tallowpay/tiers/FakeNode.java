package dev.tallowpay.tiers;

import dev.tallowpay.overload.RetryBudget;
import dev.tallowpay.rpc.CoordinatedPolicy;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Messenger;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Standing;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.WorkObserver;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.Consumer;

/** What a tier sees of a {@link World}. */
record FakeNode(World world, Peer self, Host loop, PrometheusRegistry metrics) implements Node {
    @Override
    public Roster roster() {
        return world.roster();
    }

    @Override
    public void onRoster(Consumer<Roster> listener) {
        world.onRoster(listener);
    }

    @Override
    public Service dependency(Tier tier) {
        return (call, done) -> world.route(loop, tier, call, done);
    }

    @Override
    public void serve(Service handler) {
        Service door = world.guarded ? guard(handler) : handler;
        loop.handler = (call, done) -> door.call(call, reply -> {
            if (call.context().flow() == Flow.PRICE_FEED) {
                world.onLent.run();
            }
            done.accept(reply);
        });
    }

    private Service guard(Service handler) {
        Service guarded = new CoordinatedPolicy().inbound(this, handler);
        return (call, done) -> {
            call.context().feedback().allow(RetryBudget.MAX_SHARE);
            guarded.call(call, done);
        };
    }

    @Override
    public void advertise(Standing standing) {
        // The world routes by whether a host is running.
    }

    @Override
    public Messenger messenger() {
        throw new UnsupportedOperationException("these tiers do not talk among themselves");
    }

    @Override
    public WorkObserver observer() {
        return WorkObserver.NONE;
    }
}
