package dev.tallowpay.gateway.http;

import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;

/** One connection's reading: how long its input has waited, whether that is too long to answer, and when to read on. */
final class Intake {
    /** Input that has waited this long may have filled the receive window. */
    static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A few requests, such as one device sends. So little cannot have filled any window. */
    static final int LITTLE_INPUT_BYTES = 4 * 1024;

    private final Connection connection;
    private final Channel channel;
    private final InputAge age;
    private boolean reading;
    private boolean lastBufferFull;
    private long readAt;
    private boolean abandoning;

    Intake(Connection connection, Channel channel, long connectedAfter) {
        this.connection = connection;
        this.channel = channel;
        this.age = new InputAge(connectedAfter, connection.now());
        this.readAt = connectedAfter;
    }

    void onRead(boolean bufferFull) {
        if (!reading) {
            reading = true;
            Horizon horizon = connection.all().horizon();
            horizon.socketRead();
            // A caller's first requests wait behind its TLS handshake, for as long as each step of that waited for us.
            age.beginRead(horizon.nanos(), connection.session() == null ? waitedNanos() : 0);
            readAt = connection.now();
        }
        lastBufferFull = bufferFull;
    }

    /** Decides on the requests of this read, once the session has had its say on their age. */
    void judge() {
        abandoning = abandons();
    }

    void onReadComplete() {
        if (reading && lastBufferFull) {
            age.leaveUnread(connection.now());
        } else if (reading) {
            age.emptied(connection.all().horizon().nanos());
        }
        reading = false;
    }

    /** When the latest turn of reads began. */
    long readAt() {
        return readAt;
    }

    /** Whether a request that begins in this read is to be ended without an answer, unless it is {@link #spares spared}. */
    boolean abandonsRequest() {
        if (!abandoning && overdue()) {
            // One read may hold hundreds.
            abandoning = abandons();
        }
        return abandoning;
    }

    /**
     * Whether a device's request is abandoned for the link's sake. After a long pause thousands of them wait, each on a
     * connection of its own, and their refusals would leave as one burst of packets.
     */
    boolean abandonsDevice(Inbound request) {
        return overdue()
                && connection.all().handler().refusesAsExpired(request)
                && !connection.all().refusesOneMoreDevice();
    }

    /** How long the input being read may have waited. */
    long waitedNanos() {
        return readAt - age.arrivedAt();
    }

    /** Of a request that is to be abandoned. If it is not spared, it is counted. */
    boolean spares(Inbound request) {
        boolean spared = connection.all().handler().spares(request);
        if (!spared) {
            connection.all().countAbandoned();
            connection.all().handler().abandoned(request);
        }
        return spared;
    }

    /** Whether more input may follow in this turn. */
    boolean reading() {
        return reading;
    }

    /** Whether the last read left input in the socket. */
    boolean leftInput() {
        return lastBufferFull;
    }

    InputAge age() {
        return age;
    }

    /** Whether the input being read has waited through a pause that the session has not yet dealt with. */
    boolean inputWaited() {
        return !age.pinned() && overdue();
    }

    /** Whether the input being read has waited through a pause, or lies behind such input. */
    boolean overdue() {
        return waitedNanos() > PAUSE_NANOS;
    }

    private boolean abandons() {
        return connection.all().handler().abandons(age.waitingSince(), age.behindCut());
    }

    /** Pushes back on a caller who sends faster than it is served, or does not read. */
    void setReading(boolean on) {
        if (on != channel.config().isAutoRead()) {
            channel.config().setAutoRead(on);
            if (on) {
                age.leaveUnread(connection.now());
            }
        }
    }

    /** Lets fresh requests on other connections go ahead of what is left of this one's backlog. */
    void giveWay() {
        if (lastBufferFull && age.pinned() && channel.config().isAutoRead()) {
            setReading(false);
            connection.all().backlogs().add(() -> connection.execute(() -> setReading(true)));
        }
    }
}
