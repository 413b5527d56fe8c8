package dev.tallowpay.rpc;

import io.netty.channel.ChannelException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This node's way to one peer, across any number of connections.
 *
 * <p>After a partition TCP may sit out a backoff as long as the partition itself. So a silent link
 * keeps dialling afresh, and takes whichever connection speaks first.
 */
final class Link {
    private static final System.Logger LOG = System.getLogger(Link.class.getName());
    private static final long REDIAL_NANOS = Duration.ofMillis(100).toNanos();
    private static final long SILENCE_BEFORE_DIAL_NANOS = Duration.ofMillis(400).toNanos();
    private static final long HANDSHAKE_NANOS = Duration.ofSeconds(10).toNanos();

    /** For a peer that is gone and not {@link #missed}. A dead zone leaves thousands of such links, and dials are dear. */
    private static final long SLOW_REDIAL_NANOS = Duration.ofSeconds(1).toNanos();

    private final Peer peer;
    private final Function<Link, Outgoing> dialer;
    private final long madeAt;
    private final Consumer<Link> watcher;
    private boolean watched;
    private @Nullable Outgoing current;
    private @Nullable Outgoing dialling;
    private @Nullable PeerClock clock;
    private long process;
    private long dialledAt;
    private long missedAt;
    private boolean firstDial = true;
    private boolean retired;

    /** @param watcher is asked to {@link #tick} the link until it is at {@link #rest} */
    Link(Peer peer, Function<Link, Outgoing> dialer, Consumer<Link> watcher, long now) {
        this.peer = peer;
        this.dialer = dialer;
        this.madeAt = now;
        this.watcher = watcher;
        this.missedAt = now;
        this.dialledAt = now - SLOW_REDIAL_NANOS;
    }

    Peer peer() {
        return peer;
    }

    /** The connection, if it can take more bytes. */
    @Nullable
    Outgoing open() {
        watch();
        return current != null && current.writable() ? current : null;
    }

    /** The connection, if its peer has left a ping unanswered for so long. */
    @Nullable
    Outgoing silentFor(long nanos) {
        return current != null && current.heartbeat().unansweredNanos() > nanos ? current : null;
    }

    /** Returns whether the message was sent. It awaits nothing, so the link may rest on unless a ping goes with it. */
    boolean tell(byte[] message, long now) {
        Outgoing connection = current;
        if (connection == null || !connection.writable()) {
            missed(now);
            watch();
            return false;
        }
        connection.tell(message, now);
        if (connection.waiting()) {
            watch();
        }
        return true;
    }

    long lagNanos() {
        return current == null ? 0 : current.heartbeat().lagNanos();
    }

    /** Notes that something could not be sent, to this peer or to another in its place. */
    void missed(long now) {
        missedAt = now;
    }

    /** Whether nothing is known about the peer yet, for better or worse. */
    boolean untried() {
        return firstDial;
    }

    /** That of the latest connection. It outlasts it, since a pause of either end may have closed it. */
    @Nullable
    PeerClock clock() {
        return clock;
    }

    /** The same, if it is known to be this process's. Another at the same address may be on another machine. */
    @Nullable
    PeerClock clockOf(long answering) {
        return answering != 0 && answering == process ? clock : null;
    }

    long madeAt() {
        return madeAt;
    }

    void watch() {
        if (!watched) {
            watched = true;
            watcher.accept(this);
        }
    }

    /** Ends the watch if the link is up and waits for nothing, and returns whether it did. */
    boolean rest() {
        watched = dialling != null || (current == null ? !retired : current.waiting());
        return !watched;
    }

    void tick(long now, long awakeNanos) {
        if (current != null) {
            current.tick(now, awakeNanos);
        }
        if (retired || currentSpeaks()) {
            abandonDial();
        } else if (dialling != null) {
            if (now - dialledAt > HANDSHAKE_NANOS) {
                abandonDial();
            }
        } else if (now - dialledAt
                >= (current == null && now - missedAt > SLOW_REDIAL_NANOS ? SLOW_REDIAL_NANOS : REDIAL_NANOS)) {
            dial(now);
        }
    }

    /** No more dials. Calls in flight still get their replies, and the peer closes the connection. */
    void retire() {
        retired = true;
    }

    void keysChanged() {
        Stream.of(current, dialling).filter(Objects::nonNull).toList().forEach(Connection::keysChanged);
    }

    void established(Outgoing connection, PeerClock its, long answering) {
        if (currentSpeaks()) {
            // The peer was only paused, and the calls on the old connection are about to be answered.
            connection.close();
            return;
        }
        Outgoing replaced = current;
        current = connection;
        clock = its;
        process = answering;
        dialling = null;
        firstDial = false;
        if (replaced != null) {
            replaced.close();
        }
    }

    void closed(Outgoing connection) {
        if (connection.equals(current)) {
            current = null;
            watch();
        } else if (connection.equals(dialling)) {
            dialling = null;
            firstDial = false;
        }
    }

    private boolean currentSpeaks() {
        return current != null && current.heartbeat().unansweredNanos() < SILENCE_BEFORE_DIAL_NANOS;
    }

    private void dial(long now) {
        dialledAt = now;
        try {
            dialling = dialer.apply(this);
        } catch (ChannelException noSocket) {
            firstDial = false;
            LOG.log(Level.WARNING, "cannot open a socket to " + peer.name(), noSocket);
        }
    }

    private void abandonDial() {
        if (dialling != null) {
            dialling.close();
        }
    }
}
