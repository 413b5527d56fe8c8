package dev.tallowpay.rpc;

import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The links that this node has needed so far, and the one timer that looks after them. It runs only while some
 * link is in use or in trouble, and visits only those, so that an idle link or node costs next to nothing.
 */
final class Links {
    private static final Duration TICK = Duration.ofMillis(25);

    /** Idle links are looked at this often, to see whether a ping is due. */
    static final Duration ROLL_CALL = Duration.ofSeconds(5);

    /** Short, so that a healed partition is noticed at once and not at the kernel's next SYN. */
    private static final int CONNECT_TIMEOUT_MILLIS = 400;

    private static final Duration START = Duration.ofSeconds(20);

    private static final int COLD_CALLS = 200;

    private final TurnLoop loop;
    private final RpcSettings settings;
    private final Handshake handshake;
    private final WorkObserver observer;
    private final MapExchange maps;
    private final Recollections recollections;
    private final Map<Peer, Link> byPeer = new HashMap<>();
    private final List<Link> watched = new ArrayList<>();
    private long tickedAt;
    private long liveCalls;

    Links(
            TurnLoop loop,
            RpcSettings settings,
            Handshake handshake,
            WorkObserver observer,
            MapExchange maps,
            Recollections recollections) {
        this.recollections = recollections;
        this.maps = maps;
        this.observer = observer;
        this.loop = loop;
        this.settings = settings;
        this.handshake = handshake;
    }

    Link to(Peer peer) {
        Link link = byPeer.get(peer);
        if (link == null) {
            link = new Link(peer, this::dial, this::watch, loop.nanos());
            byPeer.put(peer, link);
            link.watch();
            link.tick(loop.nanos(), 0);
        }
        return link;
    }

    Standstills standstills() {
        return loop.standstills();
    }

    void countCall(Flow flow) {
        liveCalls += flow.live() ? 1 : 0;
    }

    boolean cold() {
        return liveCalls < COLD_CALLS;
    }

    void keysChanged() {
        List.copyOf(byPeer.values()).forEach(Link::keysChanged);
    }

    /** Keeps dialling briskly for a peer that is about to start. */
    void expect(Peer peer) {
        to(peer).missed(loop.nanos() + START.toNanos());
    }

    /** Stops dialling the peers that have left, or moved. */
    void retireAllBut(Roster roster) {
        List<Peer> gone =
                byPeer.keySet().stream().filter(peer -> !roster.lists(peer)).toList();
        gone.forEach(peer -> Objects.requireNonNull(byPeer.remove(peer)).retire());
    }

    void rollCall() {
        byPeer.values().forEach(Link::watch);
    }

    private void watch(Link link) {
        if (watched.isEmpty()) {
            scheduleTick();
        }
        watched.add(link);
    }

    private void scheduleTick() {
        tickedAt = loop.nanos();
        loop.after(TICK, this::tick);
    }

    private void tick() {
        long now = loop.nanos();
        long awake = Math.min(now - tickedAt, TICK.toNanos());
        // By index: a call that times out here may lead its caller to open another link.
        for (int i = 0; i < watched.size(); i++) {
            watched.get(i).tick(now, awake);
        }
        watched.removeIf(Link::rest);
        if (!watched.isEmpty()) {
            scheduleTick();
        }
    }

    private Outgoing dial(Link link) {
        var channel = new EpollSocketChannel();
        channel.config().setTcpNoDelay(true).setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
        // Leaving from the node's own address lets firewalls tell the nodes of one machine apart.
        channel.config().setIpBindAddressNoPort(true);
        InetSocketAddress from = settings.self().sourceFor(link.peer().address());
        var connection = new Outgoing(loop, channel, handshake, settings.self(), link, observer, maps, recollections);
        LinkTls tls = settings.tls();
        connection.attach(tls == null ? null : tls.client());
        loop.netty().register(channel);
        channel.connect(link.peer().address(), from).addListener(connected -> {
            if (!connected.isSuccess()) {
                channel.close();
                loop.execute(() -> link.closed(connection));
            }
        });
        return connection;
    }
}
