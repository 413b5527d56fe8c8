package dev.tallowpay.node.tier;

import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.KeyRing;
import dev.tallowpay.gateway.GatewayRole;
import dev.tallowpay.gateway.GatewaySettings;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.admission.EdgeSettings;
import dev.tallowpay.gateway.admission.ReportFile;
import dev.tallowpay.gateway.auth.TokenKeys;
import dev.tallowpay.node.config.NodeConfig;
import dev.tallowpay.node.config.SharedSettings;
import dev.tallowpay.node.config.WrappingKey;
import dev.tallowpay.node.tracing.Tracing;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Role;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** A gateway, whose token keys, issuers and origins are those of the view. */
public final class GatewayCode {
    private final NodeConfig config;
    private final GatewaySettings settings;
    private final GatewayAccess access;
    private final ReportFile memory;
    private final String catchUp;
    private final boolean drainedAtStart;
    private final int formatAtStart;
    private final WrappingKey wrapping;
    private volatile List<TokenKeys.Key> keys;

    /** Reads the files that it needs, so not on the loop. */
    public GatewayCode(
            NodeConfig config, ClusterState view, InetSocketAddress address, @Nullable SslContext tls, Loop loop)
            throws IOException {
        this.config = config;
        wrapping = WrappingKey.read(WrappingKey.beside(config.link().keyFile()));
        wrapping.require(Keys.current(view.getTokenKeys()).getSecret());
        keys = keysOf(view);
        drainedAtStart = isDrained(view);
        formatAtStart = view.getFormat();
        catchUp = SharedSettings.of(view).catchUp();
        access = new GatewayAccess(view, config.edit(), config.dataDir().resolveSibling(config.name() + ".jwks"), loop);
        settings = access.firstSettings(
                address, new TokenKeys(() -> keys, view.getSalt().toByteArray()), tls);
        memory = new ReportFile(config.dataDir().resolveSibling(config.name() + ".rate"));
    }

    /** Call on the loop. */
    public TierCode start(Node node, BiFunction<Node, EdgeSettings, Edge> edges, Tracing tracing) {
        Edge edge = edges.apply(
                node,
                EdgeSettings.of(
                                config.retryShare(),
                                memory,
                                settings.tokenKeys().salt())
                        .withCatchUp(catchUp));
        // Or the first collections would copy all that the start has built, while callers wait.
        System.gc();
        GatewayRole role = GatewayRole.start(node, settings, tracing.around(edge), formatAtStart);
        role.limit(access.limits());
        role.features().requireOffers(access.requiresOffers());
        role.drained(drainedAtStart);
        return new TierCode() {
            @Override
            public Role role() {
                return role;
            }

            @Override
            public Map<Flow, String> ceilings() {
                return edge.ceilings();
            }

            @Override
            public void takeKeys(ClusterState view) {
                access.follow(view, role);
                role.drained(isDrained(view));
                role.useFormat(view.getFormat());
                keys = keysOf(view);
            }
        };
    }

    private boolean isDrained(ClusterState view) {
        Cluster cluster = new Cluster(view);
        return cluster.node(config.id()).filter(cluster::isDrained).isPresent();
    }

    private List<TokenKeys.Key> keysOf(ClusterState view) {
        KeyRing ring = view.getTokenKeys();
        return Keys.accepted(ring).stream()
                .sorted(Comparator.comparing(key -> key.getVersion() != ring.getCurrent()))
                .flatMap(key -> wrapping
                        .unwrap(key.getSecret())
                        .map(secret -> new TokenKeys.Key(key.getVersion(), secret.toByteArray(), key.getOfferScope()))
                        .stream())
                .toList();
    }
}
