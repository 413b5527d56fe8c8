package dev.tallowpay.gateway.http;

import dev.tallowpay.rpc.Loop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The last moment at which every socket is known to have been looked at. A process cannot tell waiting for
 * input from being frozen, so this, and not the time of the read, is when new input may have arrived.
 */
final class Horizon {
    /** An idle loop overstates a request's age by this much at most. */
    private static final Duration LONGEST_LAG = Duration.ofMillis(20);

    /** The same while it has only its port to watch. It is shorter than a {@linkplain Intake#PAUSE_NANOS pause}. */
    private static final Duration LONGEST_NAP = Duration.ofMillis(150);

    private static final Duration TICK = Duration.ofMillis(10);

    /** One poll reports about 4,096 sockets at most, and the others wait for the next. */
    private static final int CROWD = 4_000;

    /** Polls go round the ready sockets in order, so this many reach them all. */
    private static final int MAX_CROWDED_TURNS = HttpLimits.MAX_CONNECTIONS / CROWD + 1;

    private final Loop loop;
    private long poll;
    private long horizon;
    private int socketsThisTurn;
    private int crowdedTurns;
    private Duration lagWithoutSockets = Duration.ZERO;
    private boolean watching;
    private long watchingSince;
    private final EpollTcpInfo tcp = new EpollTcpInfo();

    Horizon(Loop loop) {
        this.loop = loop;
        this.poll = loop.previousPoll();
        this.horizon = poll;
    }

    /** For the loop that accepts connections. */
    void watchPort() {
        lagWithoutSockets = LONGEST_NAP;
        watch(watching);
    }

    /** With no sockets to watch the loop may sleep. The horizon is then old, which is never wrong. */
    void watch(boolean sockets) {
        watchingSince = sockets && !watching ? loop.nanos() : watchingSince;
        watching = sockets;
        loop.limitPollAge(sockets ? LONGEST_LAG : lagWithoutSockets);
    }

    /**
     * The earliest moment at which a caller could have sent on a connection that has just been accepted. After a nap the
     * kernel knows better than the horizon. A pause of the whole machine shows in the handshake's round trip.
     */
    long connectedAfter(EpollSocketChannel accepted) {
        long earliest = nanos();
        long now = loop.nanos();
        long lag = now - earliest;
        boolean napped = !watching || earliest - watchingSince < 0;
        if (!napped || lag <= LONGEST_LAG.toNanos() || lag > Intake.PAUSE_NANOS) {
            return earliest;
        }
        accepted.tcpInfo(tcp);
        return now - Math.min(lag, Entrance.ageNanos(tcp) + TimeUnit.MICROSECONDS.toNanos(tcp.rtt()));
    }

    long nanos() {
        advance();
        return horizon;
    }

    void socketRead() {
        advance();
        if (++socketsThisTurn == CROWD) {
            // If no read follows soon, the next one must not take this for the latest turn.
            loop.after(TICK, this::advance);
        }
    }

    private void advance() {
        if (loop.previousPoll() == poll) {
            return;
        }
        poll = loop.previousPoll();
        if (socketsThisTurn < CROWD || ++crowdedTurns > MAX_CROWDED_TURNS) {
            horizon = poll;
            crowdedTurns = 0;
        }
        socketsThisTurn = 0;
    }
}
