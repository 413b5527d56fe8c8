package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeptInEpollTest {
    private final AtomicInteger looksUntilTask = new AtomicInteger(-1);
    private final AtomicInteger accepted = new AtomicInteger();

    private final ManualIoEventLoop loop = new ManualIoEventLoop(Thread.currentThread(), KeptInEpoll.factory()) {
        // Netty calls this each time that it has looked for tasks, and found none.
        @Override
        protected boolean canBlock() {
            if (looksUntilTask.decrementAndGet() == 0) {
                execute(() -> {});
            }
            return true;
        }
    };

    /** {@link Loop#previousPoll} relies on it: input that a turn passed over would seem newer than it is. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aTurnLooksAtTheSocketsWheneverATaskComes(int looks) throws Exception {
        InetSocketAddress address = listen();
        try (Socket _ = new Socket(address.getAddress(), address.getPort())) {
            looksUntilTask.set(looks);
            loop.run(TimeUnit.SECONDS.toNanos(10));

            assertThat(accepted).hasValue(1);
        } finally {
            loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
            while (!loop.isTerminated()) {
                loop.runNow();
            }
        }
    }

    private InetSocketAddress listen() {
        var bound = new ServerBootstrap()
                .group(loop)
                .channel(EpollServerSocketChannel.class)
                .handler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object child) {
                        accepted.incrementAndGet();
                        ((Channel) child).unsafe().closeForcibly();
                    }
                })
                .childHandler(new ChannelInboundHandlerAdapter())
                .bind(InetAddress.getLoopbackAddress(), 0);
        while (loop.runNow() > 0 || !bound.isDone()) {
            Thread.onSpinWait();
        }
        return (InetSocketAddress) bound.channel().localAddress();
    }
}
