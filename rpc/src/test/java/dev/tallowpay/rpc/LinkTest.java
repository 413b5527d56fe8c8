package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LinkTest {
    @Test
    void aProcessWithNoDescriptorLeftDialsAgainLater() {
        var dials = new AtomicInteger();
        var peer = new Peer(Tier.PRICING, 0, InetSocketAddress.createUnresolved("unused", 1));
        var link = new Link(
                peer,
                _ -> {
                    dials.incrementAndGet();
                    throw new ChannelException("Too many open files");
                },
                _ -> {},
                0);

        link.tick(0, 0);
        link.tick(Duration.ofSeconds(1).toNanos(), 0);

        assertThat(dials).hasValue(2);
        assertThat(link.open()).isNull();
        assertThat(link.untried()).isFalse();
    }
}
