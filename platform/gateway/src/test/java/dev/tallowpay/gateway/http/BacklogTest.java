package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.rpc.sim.VirtualLoop;
import dev.tallowpay.rpc.sim.VirtualTime;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How a loop that is behind divides its turns. */
class BacklogTest {
    private final VirtualTime time = new VirtualTime();
    private final VirtualLoop loop = new VirtualLoop(time);
    private final Connections all = new Connections(
            loop,
            HttpLimits.DEFAULT,
            (_, _) -> {},
            new HttpMetrics(new PrometheusRegistry(), () -> 0, () -> 0),
            new AtomicInteger(),
            0);

    @Test
    void deepBacklogsTakeTurnsWhileOtherConnectionsAreReadInEach() {
        List<EmbeddedChannel> deep = Stream.generate(() -> read(1_000, true))
                .limit(Connections.BACKLOGS_PER_TURN + 1)
                .toList();
        assertThat(reading(deep)).containsOnly(false);
        assertThat(reading(List.of(read(1_000, false), read(0, true)))).containsOnly(true);

        loop.run(() -> {});
        assertThat(reading(deep)).containsOnlyOnce(false).endsWith(false);

        time.pass(Duration.ofMillis(1));
        assertThat(reading(deep)).containsOnly(true);
    }

    @Test
    void answersToLateInputDoNotWaitForTheEndOfTheTurn() {
        assertThat(read(30, false).outboundMessages()).isNotEmpty();
        assertThat(read(10, false).outboundMessages()).isEmpty();
    }

    /** A read that fills its buffer has left more in the socket. */
    private EmbeddedChannel read(int waitedMillis, boolean leavesMore) {
        EmbeddedChannel channel = new EmbeddedChannel();
        long connectedAfter = time.nanos() - Duration.ofMillis(waitedMillis).toNanos();
        Connection connection = Objects.requireNonNull(all.add(channel, connectedAfter));
        channel.pipeline().addLast(connection, new ProtocolSniffer(connection));
        ByteBuf preface = Http2CodecUtil.connectionPrefaceBuf();
        channel.writeInbound(
                Unpooled.buffer(preface.readableBytes() + (leavesMore ? 0 : 1)).writeBytes(preface));
        return channel;
    }

    private static List<Boolean> reading(List<EmbeddedChannel> channels) {
        return channels.stream().map(channel -> channel.config().isAutoRead()).toList();
    }
}
