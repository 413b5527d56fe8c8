package dev.tallowpay.rpc;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The links that this node has needed so far, and the one timer that looks after them. It runs only while some
 * link is in use or in trouble, and visits only those, so that an idle link or node costs next to nothing.
 */
final class Links {
    private static final Duration TICK = Duration.ofMillis(25);

    /** Idle links are looked at this often, to see whether a ping is due. */
    static final Duration ROLL_CALL = Duration.ofSeconds(5);

    private static final Duration START = Duration.ofSeconds(20);

    private static final int COLD_CALLS = 200;

    private final TurnLoop loop;
    private final RpcSettings settings;
    private final Dialer dialer;
    private final Handshake handshake;
    private final WorkObserver observer;
    private final MapExchange maps;
    private final Recollections recollections;
    private final ClockCheck clockCheck;
    private final Map<Peer, Link> byPeer = new HashMap<>();
    private final List<Link> watched = new ArrayList<>();
    private @Nullable Future<?> timer;
    private long tickedAt;
    private long liveCalls;

    Links(
            TurnLoop loop,
            RpcSettings settings,
            Dialer dialer,
            Handshake handshake,
            WorkObserver observer,
            MapExchange maps,
            Recollections recollections) {
        this.recollections = recollections;
        this.maps = maps;
        this.observer = observer;
        this.loop = loop;
        this.settings = settings;
        this.dialer = dialer;
        this.handshake = handshake;
        this.clockCheck = new ClockCheck(loop, this::toOtherMachines);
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

    ClockCheck clockCheck() {
        return clockCheck;
    }

    private List<ClockCheck.Witness> toOtherMachines() {
        List<ClockCheck.Witness> found = new ArrayList<>();
        for (Link link : byPeer.values()) {
            Outgoing connection = link.peer().sharesMachineWith(settings.self()) ? null : link.open();
            if (connection != null) {
                found.add(connection);
            }
        }
        return found;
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
        for (Link link : List.copyOf(byPeer.values())) {
            link.watch();
            link.tick(loop.nanos(), 0);
        }
        settle();
    }

    /** Calls the timer off if no link waits for anything. A lone call then costs no wake-up after its reply. */
    private void settle() {
        while (!watched.isEmpty() && watched.getLast().rest()) {
            watched.removeLast();
        }
        if (watched.isEmpty() && timer != null) {
            timer.cancel(false);
            timer = null;
        }
    }

    private void watch(Link link) {
        if (watched.isEmpty()) {
            scheduleTick();
        }
        watched.add(link);
    }

    private void scheduleTick() {
        tickedAt = loop.nanos();
        timer = loop.schedule(TICK, this::tick);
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
        return dialer.dial(
                link.peer().address(),
                channel -> new Outgoing(
                        loop,
                        channel,
                        handshake,
                        settings.self(),
                        link,
                        observer,
                        maps,
                        recollections,
                        clockCheck,
                        this::settle),
                link::closed);
    }
}
