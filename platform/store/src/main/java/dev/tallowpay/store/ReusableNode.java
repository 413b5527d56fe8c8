package dev.tallowpay.store;

import dev.tallowpay.rpc.Callers;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Messenger;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Recollections;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Standing;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.WorkObserver;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A node on which one replica can follow another. The real one takes a handler, and each metric's name, only once. */
final class ReusableNode implements Node {
    private static final Service VACANT = (_, done) -> done.accept(new Reply.Refused(Cause.UNAVAILABLE));

    private final Node node;
    private final List<Collector> collectors = new ArrayList<>();
    private final PrometheusRegistry metrics = new PrometheusRegistry() {
        @Override
        public void register(Collector collector) {
            node.metrics().register(collector);
            collectors.add(collector);
        }
    };

    private Service handler = VACANT;
    private boolean serves;

    ReusableNode(Node node) {
        this.node = node;
    }

    /** Call once a replica has stopped. */
    void vacate() {
        handler = VACANT;
        collectors.forEach(node.metrics()::unregister);
        collectors.clear();
        node.advertise(Standing.STANDBY);
    }

    @Override
    public void serve(Service next) {
        handler = next;
        if (!serves) {
            serves = true;
            node.serve((call, done) -> handler.call(call, done));
        }
    }

    @Override
    public PrometheusRegistry metrics() {
        return metrics;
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
