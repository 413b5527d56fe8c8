package dev.tallowpay.node.tier;

import dev.tallowpay.control.node.Replica;
import dev.tallowpay.control.node.StoreReplica;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.rpc.Console;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Role;
import dev.tallowpay.store.StoreRole;
import dev.tallowpay.store.replica.StoreSettings;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A store node: a replica, or a spare until a view gives it a seat. */
public final class StoreCode implements TierCode, Role {
    private final Node node;
    private final StoreSettings settings;
    private final UnaryOperator<StoreReplica> decorator;
    private @Nullable StoreRole seated;
    private boolean stopping;

    public StoreCode(Node node, ClusterState view, StoreSettings settings, UnaryOperator<StoreReplica> decorator) {
        this.decorator = decorator;
        this.node = node;
        this.settings = settings;
        follow(view);
    }

    @Override
    public Role role() {
        return this;
    }

    @Override
    public void takeKeys(ClusterState view) {
        if (seated != null) {
            seated.takeIssuerRemovals(view);
        }
    }

    @Override
    public void follow(ClusterState view) {
        if (seated != null) {
            seated.follow(view);
        } else if (!stopping) {
            new Cluster(view)
                    .node(node.self().id())
                    .filter(self -> self.hasSeat())
                    .ifPresent(self -> seated = StoreRole.start(node, view, self, settings));
        }
    }

    @Override
    public Optional<Replica> replica() {
        return seated == null ? Optional.empty() : seated.replica().map(decorator);
    }

    @Override
    public boolean ready() {
        return seated == null || seated.ready();
    }

    @Override
    public Map<String, Object> status() {
        return seated == null ? Map.of("role", "spare") : seated.status();
    }

    @Override
    public Console console() {
        return seated == null ? Console.NONE : seated.console();
    }

    @Override
    public void stop(Runnable stopped) {
        stopping = true;
        if (seated == null) {
            stopped.run();
        } else {
            seated.stop(stopped);
        }
    }
}
