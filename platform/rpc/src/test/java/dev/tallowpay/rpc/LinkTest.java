package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LinkTest {
    private static final long TICK_NANOS = Duration.ofMillis(25).toNanos();

    private final AtomicInteger dials = new AtomicInteger();
    private final Link link = new Link(
            new Peer(Tier.PRICING, 0, InetSocketAddress.createUnresolved("unused", 1)),
            _ -> {
                dials.incrementAndGet();
                throw new ChannelException("Too many open files");
            },
            _ -> {},
            0);
    private long now;

    @Test
    void aProcessWithNoDescriptorLeftDialsAgainLater() {
        link.tick(0, 0);
        link.tick(Duration.ofSeconds(1).toNanos(), 0);

        assertThat(dials).hasValue(2);
        assertThat(link.open()).isNull();
        assertThat(link.untried()).isFalse();
    }

    @Test
    void aPeerThatIsGoneIsDialledOftenOnlyWhileItIsMissed() {
        dialsInASecond();
        dialsInASecond();
        assertThat(dialsInASecond()).isEqualTo(1);

        link.missed(now);
        assertThat(dialsInASecond()).isEqualTo(10);
        assertThat(dialsInASecond()).isLessThanOrEqualTo(1);
    }

    private int dialsInASecond() {
        dials.set(0);
        for (int tick = 0; tick < 40; tick++, now += TICK_NANOS) {
            link.tick(now, TICK_NANOS);
        }
        return dials.get();
    }
}
