package dev.tallowpay.store;

import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Standing;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.List;

/** A node on which one replica can follow another. The real one takes a handler, and each metric's name, only once. */
final class ReusableNode extends ForwardingNode {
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
        super(node);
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
}
