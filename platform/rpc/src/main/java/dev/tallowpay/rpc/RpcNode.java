package dev.tallowpay.rpc;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link Node} on real sockets. */
public final class RpcNode implements Node, LinkPort {
    private final RpcSettings settings;
    private final Policy policy;
    private final WorkObserver observer;
    private final TurnLoop loop;
    private final Handshake handshake;
    private final Dialer dialer;
    private final Envelopes envelopes;
    private final Links links;
    private final Listener listener;
    private final PrometheusRegistry metrics = new PrometheusRegistry();
    private final CallMetrics callMetrics = new CallMetrics(metrics);
    private final Map<Tier, Dependency> dependencies = new EnumMap<>(Tier.class);
    private final Recollections recollections = new Recollections(this::roster);
    private final Messenger messenger = new LinkMessenger();

    private final MapExchange maps;
    private final List<Consumer<Roster>> rosterListeners = new ArrayList<>();
    private Runnable serving = () -> {};
    private volatile Roster roster;
    private InetSocketAddress address;

    /** Null until it is needed, and after a change of nodes. */
    private @Nullable Boolean onOneMachine;

    private RpcNode(RpcSettings settings, Policy policy, WorkObserver observer) {
        this.settings = settings;
        this.address = settings.self().address();
        this.policy = policy;
        this.observer = observer;
        handshake = new Handshake(settings.credentials());
        loop = new TurnLoop(
                settings.self().name(),
                settings.turnPause(),
                settings.beat(),
                settings.self().tier());
        roster = settings.roster();
        maps = new MapExchange(loop);
        Peer self = settings.self();
        dialer = new Dialer(loop, address.getAddress(), settings.tls());
        envelopes = new Envelopes(loop, dialer, handshake);
        links = new Links(loop, settings, dialer, handshake, observer, maps, recollections);
        listener = new Listener(
                loop,
                new Listener.Self(self.name(), self.id(), settings.tls(), settings.retryShare()),
                handshake,
                maps,
                recollections,
                envelopes);
        listener.follow(roster);
    }

    /** Starts the loop and listens on the node's address. Throws if the address cannot be had. */
    public static RpcNode start(RpcSettings settings, Policy policy, WorkObserver observer) {
        var node = new RpcNode(settings, policy, observer);
        node.loop.start();
        var bound = node.listener.bind(node.address).awaitUninterruptibly();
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
            for (int shard : roster().groups()) {
                Subset.of(roster(), self(), tier, shard).nearest().forEach(links::to);
            }
        });
    }

    @Override
    public void holdKeys(List<byte[]> keys) {
        loop.execute(() -> {
            handshake.hold(keys);
            links.keysChanged();
            envelopes.keysChanged();
            listener.keysChanged();
        });
    }

    @Override
    public Envelopes envelopes() {
        return envelopes;
    }

    @Override
    public void onUnreachable(Consumer<InetSocketAddress> next) {
        loop.execute(() -> dialer.onUnreachable(next));
    }

    @Override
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

    /** The action runs soon after each time that this node begins to serve. Call on the loop. */
    public void onServing(Runnable action) {
        serving = action;
    }

    public MapExchange maps() {
        return maps;
    }

    /** Puts a newer roster in force. It must list this node, unless that is of the store. Call on the loop. */
    public void follow(Roster next) {
        Roster last = roster;
        roster = next;
        listener.follow(next);
        if (!next.hasSameNodesAs(last)) {
            onOneMachine = null;
            expectNewReplicas(last);
            dependencies.values().forEach(Dependency::nodesChanged);
            loop.after(Junction.LINGER.multipliedBy(2), () -> links.retireAllBut(roster));
        }
        List.copyOf(rosterListeners).forEach(each -> each.accept(next));
    }

    /** One of them may lead at any moment, and its callers must not have a link to make then. */
    private void expectNewReplicas(Roster last) {
        if (dependencies.containsKey(Tier.STORE)) {
            roster.tier(Tier.STORE).stream().filter(peer -> !last.lists(peer)).forEach(links::expect);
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
    public void confirmClock(long since, Consumer<Boolean> done) {
        if (onOneMachine == null) {
            onOneMachine = Arrays.stream(Tier.values())
                    .allMatch(tier -> elsewhere(tier).isEmpty());
            // A witness that outlasts an outage of the whole store.
            List<Peer> ledgers = elsewhere(Tier.LEDGER);
            if (!ledgers.isEmpty()) {
                links.to(ledgers.get(self().index() % ledgers.size()));
            }
        }
        if (onOneMachine) {
            done.accept(true);
        } else {
            links.clockCheck().confirm(since, done);
        }
    }

    private List<Peer> elsewhere(Tier tier) {
        return roster.tier(tier).stream()
                .filter(peer -> !peer.sharesMachineWith(self()))
                .toList();
    }

    @Override
    public void serve(Service handler) {
        listener.serve(callMetrics.countServed(policy.inbound(this, handler)));
    }

    @Override
    public void advertise(Standing standing) {
        if (standing == Standing.SERVING && listener.standing() != standing) {
            loop.execute(serving);
        }
        listener.advertise(standing);
    }

    @Override
    public Standing standing() {
        return listener.standing();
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

    @Override
    public void close() {
        loop.stop();
    }

    private final class LinkMessenger implements Messenger {
        @Override
        public boolean send(Peer to, byte[] message) {
            return links.to(to).tell(message, loop.nanos());
        }

        @Override
        public long lagNanos(Peer to) {
            return links.to(to).lagNanos();
        }

        @Override
        public void onMessage(BiConsumer<Peer, byte[]> receiver) {
            listener.onMessage(receiver);
        }
    }
}
