package dev.tallowpay.rpc;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A {@link Node} on real sockets. */
public final class RpcNode implements Node, AutoCloseable {
    private final RpcSettings settings;
    private final Policy policy;
    private final WorkObserver observer;
    private final TurnLoop loop;
    private final Handshake handshake;
    private final Links links;
    private final Listener listener;
    private final PrometheusRegistry metrics = new PrometheusRegistry();
    private final CallMetrics callMetrics = new CallMetrics(metrics);
    private final Map<Tier, Dependency> dependencies = new EnumMap<>(Tier.class);
    private final Recollections recollections = new Recollections();
    private final Messenger messenger = new LinkMessenger();

    private final MapExchange maps;
    private final List<Consumer<Roster>> rosterListeners = new ArrayList<>();
    private volatile Roster roster;
    private InetSocketAddress address;

    private RpcNode(RpcSettings settings, Policy policy, WorkObserver observer) {
        this.settings = settings;
        this.address = settings.self().address();
        this.policy = policy;
        this.observer = observer;
        handshake = new Handshake(settings.credentials());
        loop = new TurnLoop(settings.self().name(), settings.turnPause());
        roster = settings.roster();
        maps = new MapExchange(loop);
        links = new Links(loop, settings, handshake, observer, maps, recollections);
        listener = new Listener(loop, settings, handshake, maps, recollections);
    }

    /** Starts the loop and listens on the node's address. Throws if the address cannot be had. */
    public static RpcNode start(RpcSettings settings, Policy policy, WorkObserver observer) {
        var node = new RpcNode(settings, policy, observer);
        node.loop.start();
        var bound = node.listener.bind().awaitUninterruptibly();
        if (!bound.isSuccess()) {
            node.close();
            throw new IllegalStateException(
                    "cannot listen on " + settings.self().address() + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
        node.address = (InetSocketAddress) bound.channel().localAddress();
        node.loop.every(Links.ROLL_CALL, node.links::rollCall);
        return node;
    }

    /** Where the node listens: its own address, with the port filled in if that was 0. */
    public InetSocketAddress address() {
        return address;
    }

    /** Opens the links that calls to a tier will prefer, so that the first of them need not wait. From any thread. */
    public void dialAhead(Tier tier) {
        loop.execute(() -> {
            for (int shard = 0; shard < roster().shards(); shard++) {
                Subset.of(roster(), self(), tier, shard).nearest().forEach(links::to);
            }
        });
    }

    /** Replaces the link keys. Links stay open unless their peer has proved none of these. From any thread. */
    public void holdKeys(List<byte[]> keys) {
        loop.execute(() -> {
            handshake.hold(keys);
            links.keysChanged();
            listener.keysChanged();
        });
    }

    /** From any thread. */
    public void onCommand(Console console) {
        loop.execute(() -> listener.onCommand(console));
    }

    @Override
    public Peer self() {
        return settings.self();
    }

    @Override
    public Roster roster() {
        return roster;
    }

    @Override
    public void onRoster(Consumer<Roster> listener) {
        rosterListeners.add(listener);
    }

    public MapExchange maps() {
        return maps;
    }

    /** Puts a newer roster in force. It must list this node. Call on the loop. */
    public void follow(Roster next) {
        Roster last = roster;
        roster = next;
        listener.follow(next);
        if (!next.hasSameNodesAs(last)) {
            expectNewReplicas(last);
            dependencies.values().forEach(Dependency::nodesChanged);
            loop.after(Junction.LINGER.multipliedBy(2), () -> links.retireAllBut(roster));
        }
        List.copyOf(rosterListeners).forEach(each -> each.accept(next));
    }

    /** One of them may lead at any moment, and its callers must not have a link to make then. */
    private void expectNewReplicas(Roster last) {
        if (dependencies.containsKey(Tier.STORE)) {
            IntStream.range(0, roster.shards())
                    .mapToObj(roster::holders)
                    .flatMap(List::stream)
                    .map(Holder::peer)
                    .filter(peer -> !last.lists(peer))
                    .forEach(links::expect);
        }
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public Service dependency(Tier tier) {
        return dependencies.computeIfAbsent(tier, _ -> new Dependency(this, tier, links, policy, callMetrics));
    }

    @Override
    public void serve(Service handler) {
        listener.serve(callMetrics.countServed(policy.inbound(this, handler)));
    }

    @Override
    public void advertise(Standing standing) {
        listener.advertise(standing);
    }

    @Override
    public Callers callers() {
        return listener.callers();
    }

    @Override
    public Recollections recollections() {
        return recollections;
    }

    @Override
    public Messenger messenger() {
        return messenger;
    }

    @Override
    public WorkObserver observer() {
        return observer;
    }

    @Override
    public PrometheusRegistry metrics() {
        return metrics;
    }

    /** Closes every connection and ends the loop. Calls in flight end as unknown for their callers. */
    @Override
    public void close() {
        loop.stop();
    }

    private final class LinkMessenger implements Messenger {
        @Override
        public boolean send(Peer to, byte[] message) {
            Link link = links.to(to);
            Outgoing connection = link.open();
            if (connection == null) {
                link.missed(loop.nanos());
                return false;
            }
            connection.tell(message, loop.nanos());
            return true;
        }

        @Override
        public void onMessage(BiConsumer<Peer, byte[]> receiver) {
            listener.onMessage(receiver);
        }
    }
}
