package dev.tallowpay.harness.load.http;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.harness.load.http.OwnConnection.Dial;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SwitchboardTest {
    @Test
    void socketsAreSpreadOverProcessesAndLosingOneIsAShortage() throws Exception {
        EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        EventLoop loop = group.next();
        try (ServerSocket gateway = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"))) {
            List<URI> urls = List.of(URI.create("http://127.0.0.1:" + gateway.getLocalPort()));
            Switchboard switchboard = new Switchboard(loop, new Inbox(_ -> 0), urls);
            List<ProcessHandle> others = ProcessHandle.current().children().toList();
            try {
                switchboard.start(new HolderProcesses(urls, null, 1), 2);
                List<ProcessHandle> holders = ProcessHandle.current()
                        .children()
                        .filter(not(others::contains))
                        .toList();
                assertThat(holders).hasSize(2);

                BlockingQueue<Dial> dials = new LinkedBlockingQueue<>();
                loop.execute(() -> {
                    switchboard.dial(0).whenDialed(dials::add);
                    switchboard.dial(0).whenDialed(dials::add);
                    switchboard.flush(System.nanoTime());
                });
                assertThat(List.of(dials.take(), dials.take())).containsOnly(Dial.OPENED);
                assertThat(loop.submit(switchboard::shortage).get()).isNull();

                holders.getFirst().destroyForcibly();
                while (loop.submit(switchboard::shortage).get() == null) {
                    Thread.sleep(10);
                }
                holders.getFirst().onExit().get();
                loop.execute(() -> switchboard.flush(System.nanoTime()));
                try (Socket one = gateway.accept();
                        Socket other = gateway.accept()) {
                    assertThat(List.of(
                                    one.getInputStream().read(),
                                    other.getInputStream().read()))
                            .containsExactlyInAnyOrder(-1, (int) 'P');
                }
            } finally {
                switchboard.stop();
            }
        } finally {
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }
}
