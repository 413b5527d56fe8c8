package dev.tallowpay.gateway.http;

import dev.tallowpay.gateway.http2.HeaderEncoder;
import dev.tallowpay.rpc.Loop;
import io.netty.channel.Channel;
import io.netty.handler.codec.DateFormatter;
import io.netty.util.AsciiString;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Every open connection of one server, and the {@link HttpLimits} that they share. */
final class Connections {
    /** Why the server hung up. */
    enum Drop {
        BACKLOG,
        IDLE,
        SLOW_READER,
        TOO_MANY_CONNECTIONS,
        TOO_MUCH_HELD
    }

    /** A megabyte at most, which takes a few milliseconds to pass over. */
    static final int BACKLOGS_PER_TURN = 4;

    private static final int SWEEPS_PER_SLOW_LIMIT = 10;
    private static final int EVICTION_CANDIDATES = 64;

    private final Loop loop;
    private final HttpLimits limits;
    private final RequestHandler handler;
    private final Horizon horizon;
    private final Rationed backlogs;
    private final HeaderEncoder headerEncoder = new HeaderEncoder();
    private final long sweepsPerIdleLimit;
    private final Gauge openGauge;
    private final Counter dropped;
    private final Counter abandoned;

    /** The least recently active first. */
    private final LinkedHashSet<Connection> open = new LinkedHashSet<>();

    private final ArrayDeque<Connection> unflushed = new ArrayDeque<>();
    private final Runnable flushAll = this::flushAll;
    private long sweep;
    private long heldBytes;
    private AsciiString date = formatDate();
    private boolean closing;
    private @Nullable Runnable whenEmpty;

    Connections(Loop loop, HttpLimits limits, RequestHandler handler, PrometheusRegistry metrics) {
        this.loop = loop;
        this.limits = limits;
        this.handler = handler;
        this.horizon = new Horizon(loop);
        this.backlogs = Rationed.inOrder(loop, BACKLOGS_PER_TURN);
        this.openGauge = Gauge.builder()
                .name("tallowpay_http_connections")
                .help("Open connections from callers.")
                .register(metrics);
        this.dropped = Counter.builder()
                .name("tallowpay_http_connections_dropped_total")
                .help("Connections that the gateway closed to keep within a limit.")
                .labelNames("cause")
                .register(metrics);
        this.abandoned = Counter.builder()
                .name("tallowpay_http_requests_abandoned_total")
                .help("Requests that waited through a pause of the gateway, and were too many to answer in time.")
                .register(metrics);
        Duration period = limits.slow().dividedBy(SWEEPS_PER_SLOW_LIMIT);
        this.sweepsPerIdleLimit = limits.idle().dividedBy(period);
        loop.every(period, this::sweepAll);
    }

    /** Null if there is no room, or if all that the caller has sent would be abandoned. The channel is then closed. */
    @Nullable
    Connection add(Channel channel, long connectedAfter) {
        if (handler.abandons(connectedAfter, false)) {
            count(Drop.BACKLOG);
            channel.close();
            return null;
        }
        if (open.size() >= limits.connections()) {
            Connection idlest = open.stream()
                    .limit(EVICTION_CANDIDATES)
                    .filter(Connection::idle)
                    .findFirst()
                    .orElse(null);
            if (idlest == null) {
                count(Drop.TOO_MANY_CONNECTIONS);
                channel.close();
                return null;
            }
            drop(idlest, Drop.TOO_MANY_CONNECTIONS);
        }
        Connection connection = new Connection(this, channel, connectedAfter);
        open.add(connection);
        openGauge.set(open.size());
        return connection;
    }

    void touch(Connection connection) {
        if (open.contains(connection)) {
            open.addLast(connection);
        }
    }

    void remove(Connection connection) {
        open.remove(connection);
        openGauge.set(open.size());
        reportIfEmpty();
    }

    void drop(Connection connection, Drop cause) {
        count(cause);
        connection.abort();
        remove(connection);
    }

    void countAbandoned() {
        abandoned.inc();
    }

    void hold(long bytes) {
        heldBytes += bytes;
    }

    void enforceHeldLimit() {
        if (heldBytes <= limits.heldBytes()) {
            return;
        }
        // A dropped connection gives its memory back later in the turn, and nobody else should pay for it.
        if (open.stream().mapToLong(Connection::heldBytes).sum() > limits.heldBytes()) {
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

    /** Runs {@code done} once the callers, or the steps that the server takes next, have closed everything. */
    void announceClose(Runnable done) {
        closing = true;
        handler.beginDraining();
        whenEmpty = done;
        snapshot().forEach(Connection::announceClose);
        reportIfEmpty();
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

    private void sweepAll() {
        sweep++;
        date = formatDate();
        for (Connection connection : snapshot()) {
            connection.sweep(sweep - SWEEPS_PER_SLOW_LIMIT - 1, sweep - sweepsPerIdleLimit - 1);
        }
    }

    private void reportIfEmpty() {
        Runnable done = whenEmpty;
        if (done != null && open.isEmpty()) {
            whenEmpty = null;
            done.run();
        }
    }

    private void count(Drop cause) {
        dropped.labelValues(cause.name().toLowerCase(Locale.ROOT)).inc();
    }

    private static AsciiString formatDate() {
        return AsciiString.of(DateFormatter.format(Date.from(Instant.now())));
    }

    int size() {
        return open.size();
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
