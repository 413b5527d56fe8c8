package dev.tallowpay.node;

import dev.tallowpay.gateway.GatewayRole;
import dev.tallowpay.gateway.GatewaySettings;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.admission.EdgeSettings;
import dev.tallowpay.gateway.admission.RateFile;
import dev.tallowpay.gateway.auth.Issuer;
import dev.tallowpay.gateway.oidc.SignIn;
import dev.tallowpay.gateway.rehearsal.Rehearsal;
import dev.tallowpay.ledger.LedgerRole;
import dev.tallowpay.node.map.MapFolder;
import dev.tallowpay.node.map.MapFollower;
import dev.tallowpay.node.tls.CertificateWatch;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.pricing.PricingRole;
import dev.tallowpay.rpc.BackgroundThreads;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Role;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.RpcNode;
import dev.tallowpay.rpc.RpcSettings;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.StoreRole;
import dev.tallowpay.store.folder.KeptRecollections;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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

    private RunningNode(RpcNode rpc, Role role, Health health, CallsInFlight calls, KeptRecollections recollections) {
        this.rpc = rpc;
        this.role = role;
        this.health = health;
        this.calls = calls;
        this.recollections = recollections;
    }

    static RunningNode start(NodeConfig config, Assembly assembly) throws IOException {
        Autogroup.matchNiceness();
        MapFollower map = new MapFollower(new MapFolder(config.maps()), config.posting());
        Roster roster = map.firstRoster();
        Peer self = map.self();
        Membership membership = new Membership(config, self, roster);
        NodeConfig.Tls tls = config.tls();
        CertificateWatch certificates = new CertificateWatch(tls, config.tier(), InstantSource.system());
        SslContext publicTls = tls != null && config.tier() == Tier.GATEWAY ? TlsContexts.gateway(tls) : null;

        // The link port is bound first: a second process for the same slot must fail before it touches any data.
        CallsInFlight calls = new CallsInFlight(assembly.policy());
        RpcSettings settings = new RpcSettings(
                self,
                roster,
                membership.credentials(),
                tls == null ? null : TlsContexts.links(tls),
                config.retryShare(),
                config.turnPause());
        RpcNode rpc = RpcNode.start(settings, calls, assembly.observer(self));
        Function<Node, Role> tier = tierCode(config, membership, self, publicTls, rpc.loop(), assembly);
        KeptRecollections recollections =
                new KeptRecollections(config.dataDir().resolveSibling("seats"), config.clusterId(), rpc);
        if (config.tier() == Tier.LEDGER || config.tier() == Tier.PRICING) {
            recollections.start(roster);
        }
        membership.followRotations(rpc);
        if (config.tier() == Tier.GATEWAY) {
            // A rotation waits only for the gateways that the map has.
            map.onReturn(() -> membership.checkTokenKey(map::isRegular));
        }
        // The exit drains the node, as a signal does.
        map.follow(rpc, System::exit);
        if (map.isNewcomer()) {
            // It will get a full share of the load from one moment to the next.
            switch (config.tier()) {
                case PRICING -> List.of(Tier.LEDGER, Tier.STORE).forEach(rpc::dialAhead);
                case LEDGER -> rpc.dialAhead(Tier.STORE);
                case GATEWAY, STORE -> {}
            }
        }
        if (config.tier() == Tier.GATEWAY) {
            TokenKeyCheck tokenKey = membership.checkTokenKey(map::isRegular);
            rpc.dialAhead(Tier.PRICING);
            Rehearsal.Tally rehearsed = Rehearsal.run(Rehearsal.REQUESTS, Rehearsal.LIMIT, publicTls);
            LOG.log(Level.INFO, "rehearsed " + rehearsed.sent() + " requests");
            tokenKey.awaitFirstAnswer();
            new SlotWatch(rpc::roster, membership.consoles(), moved -> map.learn(moved, rpc)).start();
            new MapSearch(rpc, map, membership.consoles()).start();
        }

        Role role = CompletableFuture.supplyAsync(() -> tier.apply(assembly.decorate(rpc)), rpc.loop())
                .join();
        Health health = CompletableFuture.supplyAsync(
                        () -> new Health(rpc, role, map, membership, certificates), rpc.loop())
                .join();
        rpc.onCommand(words -> switch (words.getFirst()) {
            case "status" -> CompletableFuture.completedFuture(JsonLine.of(health.status()));
            case "map" -> map.answer(rpc, words.subList(1, words.size()));
            case "vote" -> map.vote(words.subList(1, words.size()));
            case "reach" -> Reach.answer(self, words.subList(1, words.size()));
            case "membership" -> membership.answer(words.subList(1, words.size()));
            case "replaced-token-keys" -> membership.replacedTokenKeys();
            default -> role.console().answer(words);
        });
        InetAddress admin = config.publicAdmin() ? self.address().getAddress() : InetAddress.ofLiteral("127.0.0.1");
        AdminPort.open(
                rpc,
                health,
                new InetSocketAddress(admin, config.posting().ports().admin()));
        BackgroundThreads.confine(config.tier());
        LOG.log(Level.INFO, "started as pid " + ProcessHandle.current().pid());
        return new RunningNode(rpc, role, health, calls, recollections);
    }

    /** Reads the files that the tier needs here, and leaves only its start for the loop. */
    private static Function<Node, Role> tierCode(
            NodeConfig config,
            Membership membership,
            Peer self,
            @Nullable SslContext publicTls,
            Clock clock,
            Assembly assembly)
            throws IOException {
        return switch (config.tier()) {
            case GATEWAY -> {
                List<Issuer> issuers = config.access().issuers();
                Path providerKeys = config.dataDir().resolveSibling(config.name() + ".jwks");
                GatewaySettings settings = new GatewaySettings(
                        new InetSocketAddress(
                                self.address().getAddress(),
                                config.posting().ports().http()),
                        membership.tokenKeys(),
                        publicTls,
                        issuers.isEmpty() ? null : new SignIn(issuers, providerKeys, clock, InstantSource.system()),
                        config.access().corsOrigins());
                var memory = new RateFile(config.dataDir().resolveSibling(config.name() + ".rate"));
                yield node -> {
                    Edge edge = assembly.edge(
                            node,
                            EdgeSettings.of(
                                    config.retryShare(),
                                    memory,
                                    settings.tokenKeys().salt()));
                    // Or the first collections would copy all that the start has built, while callers wait.
                    System.gc();
                    return GatewayRole.start(node, settings, edge);
                };
            }
            case PRICING -> node -> PricingRole.start(node, membership.salt());
            case LEDGER -> node -> LedgerRole.start(node, config.openingCredit());
            case STORE ->
                node -> StoreRole.start(
                        node,
                        config.clusterId(),
                        assembly.store(config.dataDir()).with(BackgroundThreads::setApplying));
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
            LOG.log(Level.INFO, "stopped");
        } else {
            LOG.log(Level.WARNING, "stopped before draining had finished");
        }
    }
}
