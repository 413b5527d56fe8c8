package dev.tallowpay.store;

import dev.tallowpay.rpc.Callers;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Messenger;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Recollections;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Standing;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.WorkObserver;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.Consumer;

/** A node that differs from another only in what a subclass overrides. */
public abstract class ForwardingNode implements Node {
    private final Node node;

    protected ForwardingNode(Node node) {
        this.node = node;
    }

    @Override
    public void serve(Service handler) {
        node.serve(handler);
    }

    @Override
    public PrometheusRegistry metrics() {
        return node.metrics();
    }

    @Override
    public Peer self() {
        return node.self();
    }

    @Override
    public Roster roster() {
        return node.roster();
    }

    @Override
    public void onRoster(Consumer<Roster> listener) {
        node.onRoster(listener);
    }

    @Override
    public Loop loop() {
        return node.loop();
    }

    @Override
    public Service dependency(Tier tier) {
        return node.dependency(tier);
    }

    @Override
    public void confirmClock(long since, Consumer<Boolean> done) {
        node.confirmClock(since, done);
    }

    @Override
    public void advertise(Standing standing) {
        node.advertise(standing);
    }

    @Override
    public Standing standing() {
        return node.standing();
    }

    @Override
    public Callers callers() {
        return node.callers();
    }

    @Override
    public Recollections recollections() {
        return node.recollections();
    }

    @Override
    public Messenger messenger() {
        return node.messenger();
    }

    @Override
    public WorkObserver observer() {
        return node.observer();
    }
}
