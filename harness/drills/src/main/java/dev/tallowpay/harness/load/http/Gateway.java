package dev.tallowpay.harness.load.http;

import dev.tallowpay.harness.load.http.Dialer.Address;
import dev.tallowpay.overload.StandbySetting;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's connections to one gateway.
 *
 * <p>Devices share these connections, but must fare as if each had its own, open already. So a request
 * to a silent gateway is sent and times out: nobody is warned off by what happened to another device.
 * And nobody is kept out by another's trouble: a connection that has gone quiet, and may be deep in
 * TCP's backoff, is replaced as soon as a new one can be made.
 */
public final class Gateway {
    /** Connections beyond the bound, kept for replacing quiet ones. It outlasts the usual timeout. */
    private static final int REPLACEMENTS = 10;

    private static final int FIRST_DIAL_MILLIS = 1_000;
    private static final int REPLACEMENT_DIAL_MILLIS = 250;
    private static final long DIAL_HANGS_NANOS = 20_000_000;

    /** A port that has just refused a connection would refuse the next device's too. */
    private static final long REFUSAL_HOLDS_NANOS = 20_000_000;

    /** A device that waits to hear from the gateway. It is told one thing or the other, once. */
    interface Listener {
        /** The gateway's process has replied to a PING. */
        void replied();

        /** Its port is closed. */
        void refused();
    }

    private final EventLoop loop;
    private final Inbox inbox;
    private final Dialer dialer;
    private final Address address;
    private final int maxConnections;
    private final Http1Pool http1;
    private final List<Http2Connection> connections = new ArrayList<>();
    private final ArrayDeque<Exchange> waiting = new ArrayDeque<>();
    private List<Runnable> pings = new ArrayList<>();
    private @Nullable Http2Connection current;
    private List<Listener> listeners = new ArrayList<>();

    /** Where a PING has gone for all the listeners. */
    private @Nullable Http2Connection pingedOn;

    private int name;
    private boolean lastDialTimedOut;
    private boolean dialing;
    private long dialedAt;
    private long now = System.nanoTime();
    private long refusedAt = now - REFUSAL_HOLDS_NANOS;

    /** {@code maxConnections} bounds the HTTP/2 connections, which would multiply while the gateway is slow. */
    public Gateway(EventLoop loop, Inbox inbox, Dialer dialer, Address address, int maxConnections) {
        this.maxConnections = maxConnections;
        this.loop = loop;
        this.inbox = inbox;
        this.dialer = dialer;
        this.address = address;
        this.http1 = new Http1Pool(loop, inbox, dialer, address);
    }

    /** Sends over HTTP/2, with the next {@link #flush}. */
    public void send(Exchange exchange) {
        Http2Connection connection = waiting.isEmpty() ? withRoom() : null;
        if (connection != null) {
            connection.send(exchange, now);
        } else if (now - refusedAt < REFUSAL_HOLDS_NANOS) {
            exchange.unreachable();
        } else if (connections.size() >= maxConnections || dialHangs()) {
            overflow(exchange);
        } else {
            waiting.add(exchange);
            dial();
        }
    }

    /** Sends over HTTP/1.1, on a connection that is closed if the request fails. */
    public void sendAlone(Exchange exchange) {
        http1.send(exchange);
    }

    /** One PING serves all who listen, and is repeated on each connection that replaces a quiet one. */
    void listen(Listener listener) {
        listeners.add(listener);
        pingedOn = null;
    }

    /** Whether the gateway has closed its connections, or said that it will. */
    boolean hasClosed() {
        return current != null && !current.open();
    }

    /** As in {@link StandbySetting}; 0 until it has given one. */
    int name() {
        return name;
    }

    private void heardSettings(Http2Settings settings) {
        name = settings.getOrDefault(StandbySetting.NAME, (long) name).intValue();
    }

    /** A further connection, which carries no request. The caller flushes it. */
    Http2Connection dialApart(Consumer<Http2Settings> onSettings) {
        Http2Connection connection = new Http2Connection(address.url(), inbox);
        var _ = dialer.dial(loop, address, true, FIRST_DIAL_MILLIS, new SocketWire(connection, onSettings));
        return connection;
    }

    /** Whether even its kernel is silent. */
    boolean dropsPackets() {
        return lastDialTimedOut;
    }

    /** Runs the task at the start of a tick. */
    void soon(Runnable task) {
        inbox.add(now, task);
    }

    /** Asks in a frame of its own, and gives the answer if and when the gateway's process replies. */
    public void askForRoom(Consumer<Boolean> onReply) {
        if (current != null && current.open()) {
            current.askForRoom(onReply, now);
        } else {
            // The PING opens a connection, if one can be had.
            pings.add(() -> askForRoom(onReply));
        }
    }

    /** Whether its port is known to have been closed at this moment, or later. */
    public boolean refusesSince(long moment) {
        return moment - refusedAt < REFUSAL_HOLDS_NANOS && (current == null || !current.open());
    }

    /** Writes what has gathered. To be called at the end of every tick. */
    public void flush(long nanoTime) {
        now = nanoTime;
        sendWaiting();
        while (!waiting.isEmpty() && dialHangs()) {
            overflow(waiting.remove());
        }
        if (!pings.isEmpty() || !listeners.isEmpty()) {
            flushPings();
        }
        if (current != null) {
            current.pingIfNearlyQuiet(now);
        }
        for (int i = connections.size() - 1; i >= 0; i--) {
            Http2Connection connection = connections.get(i);
            if (!connection.flush(now)) {
                connections.remove(i);
            } else if (!connection.equals(current)) {
                connection.closeIfIdle(now);
            }
        }
        if (current != null && current.quiet(now) && connections.size() < maxConnections + REPLACEMENTS) {
            dial();
        }
    }

    /** On any connection that has room: dials alone, one after another, may not keep up with the load. */
    private void sendWaiting() {
        while (!waiting.isEmpty()) {
            Http2Connection connection = withRoom();
            if (connection == null) {
                return;
            }
            connection.send(waiting.remove(), now);
        }
    }

    private void flushPings() {
        if (current != null && current.open()) {
            if (!pings.isEmpty() || !current.equals(pingedOn)) {
                pingedOn = current;
                pings.add(this::replied);
                current.ping(pings, now);
                pings = new ArrayList<>();
            }
        } else if (now - refusedAt < REFUSAL_HOLDS_NANOS) {
            pings.clear();
            List<Listener> refused = takeListeners();
            soon(() -> refused.forEach(Listener::refused));
        } else {
            dial();
        }
    }

    private void replied() {
        lastDialTimedOut = false;
        takeListeners().forEach(Listener::replied);
    }

    private List<Listener> takeListeners() {
        List<Listener> taken = listeners;
        listeners = new ArrayList<>();
        return taken;
    }

    private @Nullable Http2Connection withRoom() {
        if (current != null && current.hasRoom()) {
            return current;
        }
        for (Http2Connection connection : connections) {
            if (connection.hasRoom() && !connection.quiet(now)) {
                current = connection;
                return connection;
            }
        }
        return null;
    }

    /** Requests that waited for such a dial would all leave together when the network heals. */
    private boolean dialHangs() {
        return dialing && now - dialedAt > DIAL_HANGS_NANOS && current != null && current.open();
    }

    /** With no more connections to be had, a request queues behind others for as long as HTTP/2 allows. */
    private void overflow(Exchange exchange) {
        for (Http2Connection connection : connections.reversed()) {
            if (connection.canSend()) {
                connection.send(exchange, now);
                return;
            }
        }
        vanish(exchange);
    }

    /** The request leaves and is never heard of again, like one that the network drops. */
    private static void vanish(Exchange exchange) {
        exchange.depart(0, () -> {});
    }

    private void dial() {
        if (dialing || now - refusedAt < REFUSAL_HOLDS_NANOS) {
            return;
        }
        dialing = true;
        dialedAt = now;
        boolean replacing = current != null && current.open();
        Http2Connection connection = new Http2Connection(address.url(), inbox);
        ChannelFuture dial = dialer.dial(
                loop,
                address,
                true,
                replacing ? REPLACEMENT_DIAL_MILLIS : FIRST_DIAL_MILLIS,
                new SocketWire(connection, this::heardSettings));
        // Netty tells a dial's listeners before it tells the connection's handlers.
        dial.addListener(_ -> loop.execute(() -> dialed(connection, dial)));
    }

    private void dialed(Http2Connection connection, ChannelFuture dial) {
        dialing = false;
        lastDialTimedOut = dial.cause() instanceof ConnectTimeoutException;
        if (dial.isSuccess() && connection.open()) {
            connections.add(connection);
            current = connection;
            sendWaiting();
            connection.flush(now);
            while (!waiting.isEmpty() && connections.size() >= maxConnections) {
                overflow(waiting.remove());
            }
            if (!waiting.isEmpty()) {
                // To those who still wait, a run of dials is one long one.
                long firstDialedAt = dialedAt;
                dial();
                dialedAt = firstDialedAt;
            }
            return;
        }
        if (!lastDialTimedOut) {
            refusedAt = now;
        }
        pings.clear();
        List<Exchange> failed = List.copyOf(waiting);
        waiting.clear();
        if (lastDialTimedOut && current != null && current.open()) {
            // The network drops everything. On a connection of its own, each would have been sent and lost.
            failed.forEach(Gateway::vanish);
        } else {
            failed.forEach(Exchange::unreachable);
        }
    }
}
