package dev.tallowpay.policies.rivals;

import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Messenger;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Standing;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.WorkObserver;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.InetSocketAddress;

/** As much of a node as a policy looks at. */
record FakeNode(Tier tier, Loop loop, PrometheusRegistry metrics) implements Node {
    FakeNode(Tier tier, Loop loop) {
        this(tier, loop, new PrometheusRegistry());
    }

    @Override
    public Peer self() {
        return new Peer(tier, 0, InetSocketAddress.createUnresolved("localhost", 1));
    }

    @Override
    public WorkObserver observer() {
        return WorkObserver.NONE;
    }

    @Override
    public Roster roster() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Service dependency(Tier to) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void serve(Service handler) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void advertise(Standing standing) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Messenger messenger() {
        throw new UnsupportedOperationException();
    }
}
