package dev.tallowpay.gateway.http;

import dev.tallowpay.gateway.http2.HeaderEncoder;
import dev.tallowpay.overload.Trickle;
import dev.tallowpay.rpc.Loop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.DateFormatter;
import io.netty.util.AsciiString;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Every open connection of one loop, and the {@link HttpLimits} that they share. Made and used on that loop. */
final class Connections {
    /** Why the server hung up. */
    enum Drop {
        CALLER_LEFT,
        IDLE,
        SLOW_READER,
        TOO_MANY_CONNECTIONS,
        TOO_MUCH_HELD
    }

    /** A megabyte at most, which takes a few milliseconds to pass over. */
    static final int BACKLOGS_PER_TURN = 4;

    /** At once; it takes a few milliseconds. */
    private static final int MAX_HANDED_OVER = 256;

    /** At once; it takes under a millisecond. */
    private static final int MAX_SWEPT = 1_024;

    private static final int EVICTION_CANDIDATES = 64;

    /** A device's standby connection carries no request, and each renewal costs the packets of one. */
    private static final int STANDBY_IDLE_LIMITS = 5;

    /** The resets of abandoned devices are spread over so many times the pause, and so add a fifth to the usual answers. */
    private static final int RESET_SPREAD = 5;

    private static final long LONGEST_RESET_DELAY_NANOS = Duration.ofSeconds(20).toNanos();

    private final Loop loop;
    private final Trickle lateRefusals;
    private final HttpLimits limits;
    private final RequestHandler handler;
    private final Horizon horizon;
    private final KeepAliveWatch keepAlive;
    private final Rationed backlogs;
    private final HeaderEncoder headerEncoder = new HeaderEncoder();
    private final long sweepsPerIdleLimit;
    private final HttpMetrics metrics;
    private final AtomicInteger onAllLoops;
    private final Rationed unswept;
    private final Crier crier;
    private final Thread thread = Thread.currentThread();

    /** The least recently active first. */
    private final LinkedHashSet<Connection> open = new LinkedHashSet<>();

    private final ArrayDeque<Connection> unflushed = new ArrayDeque<>();
    private final Runnable flushAll = this::flushAll;
    private long sweep;
    private long heldBytes;
    private AsciiString date = formatDate();
    private boolean closing;

    /** Set on the loop that only shakes hands: gives the loop that is to serve a connection. */
    private @Nullable Supplier<Connections> onward;

    Connections(
            Loop loop,
            HttpLimits limits,
            RequestHandler handler,
            HttpMetrics metrics,
            AtomicInteger onAllLoops,
            long sweep) {
        this.onAllLoops = onAllLoops;
        this.unswept = new Rationed(loop, 1);
        this.crier = new Crier(loop);
        this.loop = loop;
        this.lateRefusals = new Trickle(50, 32, loop.nanos());
        this.limits = limits;
        this.handler = handler;
        this.horizon = new Horizon(loop);
        this.keepAlive = new KeepAliveWatch(loop, handler::linkAlive);
        this.backlogs = new Rationed(loop, BACKLOGS_PER_TURN);
        this.metrics = metrics;
        this.sweep = sweep;
        this.sweepsPerIdleLimit = limits.idle().dividedBy(limits.sweepPeriod());
    }

    /** Null if there is no room. The channel is then closed. */
    @Nullable
    Connection add(Channel channel, long connectedAfter) {
        if (onAllLoops.get() >= limits.connections()) {
            if (passesOn()) {
                makeRoomOn(onward());
            } else if (!dropIdlest()) {
                metrics.dropped(Drop.TOO_MANY_CONNECTIONS);
                channel.close();
                return null;
            }
        }
        Connection connection = new Connection(this, channel, connectedAfter);
        adopt(connection);
        return connection;
    }

    /** If nobody is idle there, the oldest handshake goes. */
    private void makeRoomOn(Connections serving) {
        serving.loop.execute(() -> {
            if (!serving.dropIdlest()) {
                loop.execute(this::dropOldest);
            }
        });
    }

    private void dropOldest() {
        if (!open.isEmpty()) {
            drop(open.getFirst(), Drop.TOO_MANY_CONNECTIONS);
        }
    }

    private boolean dropIdlest() {
        Connection idlest = open.stream()
                .limit(EVICTION_CANDIDATES)
                .filter(Connection::idle)
                .findFirst()
                .orElse(null);
        if (idlest != null) {
            drop(idlest, Drop.TOO_MANY_CONNECTIONS);
        }
        return idlest != null;
    }

    /** Connections leave this loop once their handshake is over. */
    void passOnTo(Supplier<Connections> serving) {
        onward = serving;
    }

    boolean passesOn() {
        return onward != null && !closing;
    }

    Connections onward() {
        return Objects.requireNonNull(onward).get();
    }

    boolean refusesOneMoreDevice() {
        return lateRefusals.tryTake(loop.nanos());
    }

    /** When to reset the stream of a device that has waited so long. */
    Duration nextResetIn(long waitedNanos) {
        long span = Math.min(RESET_SPREAD * waitedNanos, LONGEST_RESET_DELAY_NANOS);
        return waitedNanos > Intake.PAUSE_NANOS && !refusesOneMoreDevice()
                ? Duration.ofNanos(ThreadLocalRandom.current().nextLong(span))
                : Duration.ZERO;
    }

    void adopt(Connection connection) {
        open.add(connection);
        onAllLoops.incrementAndGet();
        horizon.watch(true);
    }

    /** Sends some connections to other loops, the most recently active first. Returns whether more may be left. */
    boolean handOver(Supplier<Connections> targets) {
        List<Connection> leaving = open.reversed().stream()
                .filter(Connection::canMove)
                .limit(MAX_HANDED_OVER)
                .toList();
        leaving.forEach(connection -> connection.moveTo(targets.get()));
        return leaving.size() == MAX_HANDED_OVER;
    }

    void touch(Connection connection) {
        if (open.contains(connection)) {
            open.addLast(connection);
        }
    }

    void remove(Connection connection) {
        if (open.remove(connection)) {
            onAllLoops.decrementAndGet();
        }
        horizon.watch(!open.isEmpty());
    }

    void drop(Connection connection, Drop cause) {
        metrics.dropped(cause);
        connection.abort();
        remove(connection);
    }

    /** Hangs up on a connection that has been accepted, and not yet set up. */
    void turnAway(Channel channel, Drop cause) {
        metrics.dropped(cause);
        loop.netty().register(channel).addListener(ChannelFutureListener.CLOSE);
    }

    void countAbandoned() {
        metrics.abandoned();
    }

    void hold(long bytes) {
        heldBytes += bytes;
    }

    void enforceHeldLimit() {
        if (heldBytes <= limits.heldBytes()) {
            return;
        }
        // A dropped connection gives its memory back later in the turn, and nobody else should pay for it.
        while (open.stream().mapToLong(Connection::heldBytes).sum() > limits.heldBytes()) {
            drop(Collections.max(open, Comparator.comparingLong(Connection::heldBytes)), Drop.TOO_MUCH_HELD);
        }
    }

    void flushAtEndOfTurn(Connection connection) {
        if (!connection.flushQueued) {
            connection.flushQueued = true;
            if (unflushed.isEmpty()) {
                loop.atEndOfTurn(flushAll);
            }
            unflushed.add(connection);
        }
    }

    void announceClose() {
        closing = true;
        handler.beginDraining();
        snapshot().forEach(Connection::announceClose);
    }

    void tellNews() {
        crier.beginRound(snapshot());
    }

    /** After this, nothing here refers to the connection. */
    void release(Connection connection) {
        remove(connection);
        if (connection.flushQueued) {
            unflushed.remove(connection);
            connection.flushQueued = false;
        }
        hold(-connection.heldBytes());
    }

    List<Connection> snapshot() {
        return List.copyOf(open);
    }

    private void flushAll() {
        for (Connection connection = unflushed.poll(); connection != null; connection = unflushed.poll()) {
            connection.flushQueued = false;
            connection.flush();
        }
        enforceHeldLimit();
    }

    /** All loops count the same sweeps, so that a connection's times stay true when it moves. */
    void sweepAll(long number) {
        unswept.takeUpAll();
        sweep = number;
        date = formatDate();
        List<Connection> all = snapshot();
        for (int from = 0; from < all.size(); from += MAX_SWEPT) {
            List<Connection> some = all.subList(from, Math.min(all.size(), from + MAX_SWEPT));
            unswept.add(() -> some.forEach(this::sweep));
        }
    }

    private void sweep(Connection connection) {
        if (open.contains(connection)) {
            long idleSweeps = sweepsPerIdleLimit * (connection.standsBy() ? STANDBY_IDLE_LIMITS : 1);
            connection.sweep(sweep - HttpLimits.SWEEPS_PER_SLOW_LIMIT - 1, sweep - idleSweeps - 1);
        }
    }

    private static AsciiString formatDate() {
        return AsciiString.of(DateFormatter.format(Date.from(Instant.now())));
    }

    Thread thread() {
        return thread;
    }

    boolean onThread() {
        return Thread.currentThread().equals(thread);
    }

    boolean closing() {
        return closing;
    }

    long sweep() {
        return sweep;
    }

    AsciiString date() {
        return date;
    }

    HeaderEncoder headerEncoder() {
        return headerEncoder;
    }

    /** Connections with a deep backlog, of which each turn reads a few. */
    Rationed backlogs() {
        return backlogs;
    }

    KeepAliveWatch keepAlive() {
        return keepAlive;
    }

    Horizon horizon() {
        return horizon;
    }

    HttpLimits limits() {
        return limits;
    }

    RequestHandler handler() {
        return handler;
    }

    Loop loop() {
        return loop;
    }
}
