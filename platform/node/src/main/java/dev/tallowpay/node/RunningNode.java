package dev.tallowpay.node;

import dev.tallowpay.control.node.ViewCache;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.gateway.rehearsal.Rehearsal;
import dev.tallowpay.ledger.LedgerRole;
import dev.tallowpay.ledger.Restores;
import dev.tallowpay.node.admin.Health;
import dev.tallowpay.node.config.NodeConfig;
import dev.tallowpay.node.config.SharedSettings;
import dev.tallowpay.node.control.ViewFollower;
import dev.tallowpay.node.tier.GatewayCode;
import dev.tallowpay.node.tier.StoreCode;
import dev.tallowpay.node.tier.TierCode;
import dev.tallowpay.node.tls.CertificateWatch;
import dev.tallowpay.node.tracing.Tracing;
import dev.tallowpay.pricing.PricingRole;
import dev.tallowpay.rpc.BackgroundThreads;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Policy;
import dev.tallowpay.rpc.Role;
import dev.tallowpay.rpc.RpcNode;
import dev.tallowpay.rpc.RpcSettings;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.StoreRole;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.folder.KeptRecollections;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** Puts a node together from its configuration: the links, its tier's code, and the admin port. */
final class RunningNode {
    /** A little over the longest deadline that a call in flight can have. */
    private static final Duration DRAIN_LIMIT = Duration.ofSeconds(32);

    private static final Logger LOG = System.getLogger(RunningNode.class.getName());

    private final RpcNode rpc;
    private final Role role;
    private final Health health;
    private final CallsInFlight calls;
    private final KeptRecollections recollections;
    private final Tracing tracing;

    private RunningNode(
            RpcNode rpc,
            Role role,
            Health health,
            CallsInFlight calls,
            KeptRecollections recollections,
            Tracing tracing) {
        this.rpc = rpc;
        this.role = role;
        this.health = health;
        this.calls = calls;
        this.recollections = recollections;
        this.tracing = tracing;
    }

    /** @param warm whether its code has been compiled already */
    static RunningNode start(
            NodeConfig config, dev.tallowpay.control.wire.Node place, ViewCache cache, Assembly assembly, boolean warm)
            throws IOException {
        Autogroup.matchNiceness();
        ClusterState view = cache.view();
        if (view.getFormat() > StoreRole.NEWEST_FORMAT) {
            throw new IOException("the cluster is at format " + view.getFormat() + ", which this build does not know");
        }
        ViewFollower views = new ViewFollower(config, place, cache);
        Peer self = views.self();

        var certificates =
                new CertificateWatch(config.link().tls(), self.tier() == Tier.GATEWAY, InstantSource.system());
        SslContext publicTls = certificates.gateway();

        // The link port is bound first: a second process for the same node must fail before it touches any data.
        Tracing tracing = Tracing.of(SharedSettings.of(view).tracing(), self, config.host());
        CallsInFlight calls = new CallsInFlight(assembly.policy(), tracing);
        RpcSettings settings = new RpcSettings(
                self,
                views.firstRoster(),
                views.credentials(),
                certificates.links(),
                config.retryShare(),
                config.turnPause(),
                config.beat());
        RpcNode rpc = RpcNode.start(settings, calls, assembly.observer(self));
        Function<Node, TierCode> starter = switch (self.tier()) {
            case GATEWAY -> {
                var address = new InetSocketAddress(self.address().getAddress(), place.getHttpPort());
                var gateway = new GatewayCode(config, view, address, publicTls, rpc.loop());
                yield node -> gateway.start(node, assembly::edge, tracing);
            }
            case PRICING -> node -> plain(PricingRole.start(node, view.getSalt().toByteArray()));
            case LEDGER -> node -> plain(LedgerRole.start(node, view.getSpec().getOpeningCredit(), restoresOf(view)));
            case STORE ->
                node -> new StoreCode(
                        node,
                        view,
                        assembly.store(config.dataDir()).with(BackgroundThreads::setApplying),
                        assembly::decorate);
        };
        var recollections = new KeptRecollections(
                config.dataDir().resolveSibling("seats"), view.getIdentity().getCluster(), rpc);
        if (self.tier() == Tier.LEDGER || self.tier() == Tier.PRICING) {
            recollections.start(views.firstRoster());
        }
        if (place.getStage() == dev.tallowpay.control.wire.Node.Stage.STARTING) {
            // It will get a full share of the load from one moment to the next.
            switch (self.tier()) {
                case PRICING -> List.of(Tier.LEDGER, Tier.STORE).forEach(rpc::dialAhead);
                case LEDGER -> rpc.dialAhead(Tier.STORE);
                case GATEWAY, STORE -> {}
            }
        }
        if (self.tier() == Tier.GATEWAY) {
            rpc.dialAhead(Tier.PRICING);
        }
        if (self.tier() == Tier.GATEWAY && !warm) {
            Rehearsal.Tally rehearsed = Rehearsal.run(Rehearsal.REQUESTS, Rehearsal.LIMIT, publicTls);
            LOG.log(Level.INFO, "rehearsed " + rehearsed.sent() + " requests");
        }

        RunningNode node = CompletableFuture.supplyAsync(
                        () -> {
                            TierCode tier = starter.apply(assembly.decorate(rpc));
                            Role role = tier.role();
                            var health = new Health(
                                    config.name(),
                                    config.link().address(),
                                    rpc.metrics(),
                                    certificates,
                                    role::ready,
                                    facts(rpc, role, views, watchTrouble(rpc, calls, tier)));
                            views.start(rpc, tier, health::ready);
                            return new RunningNode(rpc, role, health, calls, recollections, tracing);
                        },
                        rpc.loop())
                .join();
        node.health.serve(
                rpc,
                Health.adminAddress(config, place.getAdminPort()),
                words -> node.role.console().answer(words));
        BackgroundThreads.confine(self.tier());
        return node;
    }

    RpcNode rpc() {
        return rpc;
    }

    Role role() {
        return role;
    }

    private static Restores restoresOf(ClusterState view) {
        return new Restores(view.getForksList().stream()
                .map(fork -> new Restores.Restore(fork.getHistory(), fork.getKeptThroughMs()))
                .toList());
    }

    private static TierCode plain(Role role) {
        return () -> role;
    }

    private static Shedding watchTrouble(Node node, Policy policy, TierCode tier) {
        var shedding =
                new Shedding(node.self().tier(), node.metrics(), node.loop().nanos());
        node.loop().every(Shedding.PERIOD, () -> shedding.mark(node.loop().nanos()));
        Logger logger = System.getLogger(TroubleLog.class.getName());
        var log = new TroubleLog(shedding::totals, logger::log);
        node.loop().every(TroubleLog.PERIOD, () -> log.look(node.loop().nanos(), policy.stalls(), tier.ceilings()));
        return shedding;
    }

    private static Supplier<Map<String, Object>> facts(Node node, Role role, ViewFollower views, Shedding shedding) {
        return () -> {
            Map<String, Object> facts = new LinkedHashMap<>(new TreeMap<>(role.status()));
            facts.putAll(views.facts());
            if (node.self().tier() == Tier.GATEWAY) {
                facts.put("shards", Placement.of(node.roster().slots()).holders());
            }
            facts.put("shedding_per_s", shedding.perSecond(node.loop().nanos()));
            return facts;
        };
    }

    /** Turns callers away to other nodes, answers every call that has arrived, and ends the loop. Blocks until then. */
    void drainAndStop() {
        LOG.log(Level.INFO, "draining");
        CompletableFuture<Boolean> drained = new CompletableFuture<>();
        rpc.loop().execute(() -> {
            health.beginDraining();
            role.stop(() -> calls.whenQuiet(rpc.loop(), () -> drained.complete(true)));
        });
        if (drained.completeOnTimeout(false, DRAIN_LIMIT.toSeconds(), TimeUnit.SECONDS)
                .join()) {
            recollections.close();
            rpc.close();
            tracing.close();
            LOG.log(Level.INFO, "stopped");
        } else {
            LOG.log(Level.WARNING, "stopped before draining had finished");
        }
    }
}
