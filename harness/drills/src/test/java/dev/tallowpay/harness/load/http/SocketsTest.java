package dev.tallowpay.harness.load.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class SocketsTest {
    @Test
    void theReserveIsNotUsedAndASocketThatNobodyElseCanHoldIsAShortage() {
        Sockets sockets = new Sockets(1_024, 1_000);
        Channel remote = new EmbeddedChannel();

        assertThat(sockets.open(false, () -> remote)).isSameAs(remote);
        assertThat(sockets.shortage()).isNull();

        assertThatThrownBy(() -> sockets.open(false)).isInstanceOf(ChannelException.class);
        assertThat(sockets.shortage()).contains("ran out of file descriptors", "1,024");
    }
}
