package dev.tallowpay.gateway.http;

import dev.tallowpay.rpc.Loop;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import java.time.Duration;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells HTTP/1.1 callers who rest from a link that is cut. That protocol has no ping, so when a loop's requests stop, TCP's
 * keep-alive probes the connection that was last in use. The first probe leaves after a second, which is the kernel's least.
 */
final class KeepAliveWatch {
    private static final long PERIOD_NANOS = LinkWatch.PERIOD.toNanos();

    /** Fewer requests in a row may be a health check, whose link says nothing of the callers'. */
    private static final int LEAST_RUN = 8;

    /** Admission has forgotten a silence by then. */
    private static final Duration LONGEST_WATCH = Duration.ofSeconds(65);

    /** An acknowledgement stands for the time until the next probe. */
    private static final long PROBE_NANOS = Duration.ofSeconds(1).toNanos();

    /** The kernel's most, so that a cut does not end the connection while it is watched. */
    private static final int PROBES = 127;

    private final Loop loop;
    private final LongConsumer onAlive;

    private @Nullable EpollSocketChannel latest;
    private @Nullable EpollSocketChannel probed;
    private long latestAt;
    private long requestAt;
    private int run;

    /** {@code onAlive} hears of moments at which a quiet caller was reachable. */
    KeepAliveWatch(Loop loop, LongConsumer onAlive) {
        this.loop = loop;
        this.onAlive = onAlive;
    }

    void onRequest(EpollSocketChannel channel, long now) {
        run = now - requestAt < PERIOD_NANOS ? Math.min(run + 1, LEAST_RUN) : 1;
        requestAt = now;
        if (run == LEAST_RUN) {
            if (latest == null) {
                loop.after(LinkWatch.PERIOD, this::look);
            }
            latest = channel;
            latestAt = now;
        }
    }

    private void look() {
        long now = loop.nanos();
        latest = now - latestAt < LONGEST_WATCH.toNanos() ? latest : null;
        EpollSocketChannel quiet = now - latestAt > PERIOD_NANOS ? latest : null;
        try {
            probeOnly(quiet);
            if (quiet != null && quiet.isActive()) {
                long acknowledgedAt =
                        now - Duration.ofMillis(quiet.tcpInfo().lastAckRecv()).toNanos();
                if (acknowledgedAt - latestAt > PERIOD_NANOS) {
                    onAlive.accept(acknowledgedAt + Math.min(now - acknowledgedAt, PROBE_NANOS));
                }
            }
        } catch (ChannelException closedOnAnotherLoop) {
            probed = null;
        }
        if (latest != null) {
            loop.after(LinkWatch.PERIOD, this::look);
        }
    }

    private void probeOnly(@Nullable EpollSocketChannel channel) {
        if (probed != null && !probed.equals(channel) && probed.isActive()) {
            probed.config().setKeepAlive(false);
        }
        if (channel != null && !channel.equals(probed) && channel.isActive()) {
            // In this order the kernel counts the second from the last packet, and not from now.
            channel.config()
                    .setTcpKeepIntvl(1)
                    .setTcpKeepCnt(PROBES)
                    .setKeepAlive(true)
                    .setTcpKeepIdle(1);
        }
        probed = channel;
    }
}
