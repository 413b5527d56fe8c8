package dev.tallowpay.node.control;

import dev.tallowpay.control.node.NodeAgent;
import dev.tallowpay.control.node.NodeProcess;
import dev.tallowpay.control.node.Replica;
import dev.tallowpay.control.node.ViewCache;
import dev.tallowpay.control.state.Timing;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Identity;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.node.config.NodeConfig;
import dev.tallowpay.node.tier.TierCode;
import dev.tallowpay.rpc.Credentials;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.RpcNode;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.store.StoreRole;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Keeps a node of a tier on the newest view that it hears of, from the control group or from its peers. The node's
 * {@link NodeAgent} runs on the loop, so that a heartbeat wakes no other thread.
 */
public final class ViewFollower {
    private static final System.Logger LOG = System.getLogger(ViewFollower.class.getName());

    private final NodeConfig config;
    private final ViewCache cache;
    private final HostNames names = new HostNames();
    private final LinkKeys keys;
    private final Rosters rosters;
    private final Roster firstRoster;
    /** Makes the rosters, in the order of their views. */
    private final Executor resolving = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("roster").daemon().factory());

    private volatile Place newest;
    private ClusterState inUse;

    private record Place(ClusterState view, Node self) {}

    public ViewFollower(NodeConfig config, Node self, ViewCache cache) throws IOException {
        this.config = config;
        this.cache = cache;
        keys = LinkKeys.read(config.link().keyFile());
        rosters = new Rosters(self, config.link().address(), names);
        inUse = cache.view();
        newest = new Place(inUse, self);
        firstRoster = rosters.of(inUse, self);
    }

    public Peer self() {
        return rosters.self();
    }

    public Roster firstRoster() {
        return firstRoster;
    }

    /** Nodes of different clusters never link, nor do the two sides of a forced recovery. */
    public Credentials credentials() {
        Identity identity = inUse.getIdentity();
        return new Credentials(keys.held(inUse), identity.getCluster() + " " + identity.getIncarnation());
    }

    /** Call on the loop. */
    public void start(RpcNode rpc, TierCode tier, BooleanSupplier ready) {
        LinkTransport transport = new LinkTransport(rpc, names, keys);
        Running process = new Running(rpc, transport, tier, ready);
        NodeAgent agent = new NodeAgent(
                transport.environment(config.link().address(), self().address().getPort()),
                config.link().contact(),
                config.id(),
                cache,
                process);
        Consumer<ClusterState> offer = view -> {
            cache.offer(view);
            agent.follow();
        };
        HostView host = new HostView(config, resolving, view -> rpc.loop().execute(() -> offer.accept(view)));
        transport.onEnvelope(envelope -> {
            host.heardControlGroup();
            agent.receive(envelope);
        });
        // A replica that has just begun to lead may take no key until the control group has confirmed its history.
        rpc.onServing(agent::report);
        names.onChange(process::adoptNewest);
        rpc.maps().onNewer(view -> offer.accept(Trusted.parse(ClusterState.parser(), view)));
        agent.tick();
        KeptView kept = new KeptView(config.dataDir(), new ViewFolder(config.views()), config.id());
        rpc.loop().every(Duration.ofNanos(Timing.HEARTBEAT_NANOS), () -> {
            agent.tick();
            host.tick();
            // A folder that the replica has refused is left as it is.
            if (tier.replica().isPresent() && ready.getAsBoolean()) {
                kept.keep(cache.view());
            }
        });
    }

    /** Call on the loop. */
    public Map<String, Object> facts() {
        Map<String, Object> facts = ViewFacts.of(inUse);
        facts.put("id", config.id());
        List<String> unresolved = names.missing();
        if (!unresolved.isEmpty()) {
            facts.put("unresolved", unresolved);
        }
        return facts;
    }

    private final class Running implements NodeProcess {
        private final RpcNode rpc;
        private final LinkTransport transport;
        private final TierCode tier;
        private final BooleanSupplier ready;
        private final Reach reach;
        private final Dismissal dismissal = new Dismissal();

        Running(RpcNode rpc, LinkTransport transport, TierCode tier, BooleanSupplier ready) {
            this.rpc = rpc;
            this.transport = transport;
            this.tier = tier;
            this.ready = ready;
            reach = new Reach(rpc.envelopes(), names);
        }

        /** Keys are taken at once, since the next heartbeat says that they have been. */
        @Override
        public void follow(ClusterState view, Node self) {
            newest = new Place(view, self);
            transport.follow(view);
            tier.takeKeys(view);
            reach.follow(view, self);
            rpc.maps().hold(view.getVersion(), view.toByteArray());
            adoptNewest();
        }

        void adoptNewest() {
            resolving.execute(() -> {
                Place place = newest;
                Roster roster = rosters.of(place.view(), place.self());
                rpc.loop().execute(() -> {
                    rpc.follow(roster);
                    tier.follow(place.view());
                    if (place.view().getVersion() != inUse.getVersion()) {
                        LOG.log(
                                System.Logger.Level.INFO,
                                "using view " + place.view().getVersion());
                    }
                    inUse = place.view();
                });
            });
        }

        @Override
        public boolean ready() {
            return ready.getAsBoolean();
        }

        @Override
        public List<Integer> unreached() {
            return reach.unreached();
        }

        @Override
        public int newestFormat() {
            return StoreRole.NEWEST_FORMAT;
        }

        @Override
        public void leave(String reason) {
            dismissal.accept(reason);
        }

        @Override
        public Optional<Replica> replica() {
            return tier.replica();
        }
    }
}
