package dev.tallowpay.harness.load.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the generator's sockets, and stops short of the process's limit on file descriptors: the same process
 * inflicts the faults, and needs descriptors to undo them. It remembers the first thing that it ran out of.
 */
final class Sockets {
    private static final long LEAST_RESERVE = 128;
    private static final String NO_LOCAL_PORT = "Cannot assign requested address";

    private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
    private static final List<InetSocketAddress> SOURCES = IntStream.rangeClosed(1, 250)
            .mapToObj(last -> new InetSocketAddress(InetAddress.ofLiteral("127.0.1." + last), 0))
            .toList();

    private final AtomicInteger sourceTurn = new AtomicInteger();
    private final long limit;
    private final long free;
    private final AtomicInteger open = new AtomicInteger();
    private final AtomicReference<@Nullable String> shortage = new AtomicReference<>();

    Sockets() {
        this(ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class));
    }

    private Sockets(UnixOperatingSystemMXBean system) {
        this(system.getMaxFileDescriptorCount(), system.getOpenFileDescriptorCount());
    }

    Sockets(long limit, long inUse) {
        this.limit = limit;
        free = limit - inUse;
    }

    /** Shared connections may go deeper into the reserve, because the final read needs them. */
    long most(boolean shared) {
        return free - Math.max(LEAST_RESERVE, free / 16) * (shared ? 1 : 2);
    }

    Channel open(boolean shared) {
        return open(shared, () -> null);
    }

    /** Without a descriptor to spare, it gives any channel that can be had {@code elsewhere}. */
    Channel open(boolean shared, Supplier<@Nullable Channel> elsewhere) {
        if (open.get() >= most(shared)) {
            Channel remote = elsewhere.get();
            if (remote == null) {
                throw outOfDescriptors(null);
            }
            return remote;
        }
        Channel channel;
        try {
            channel = new EpollSocketChannel();
            // The port is then chosen for the pair of addresses, and not for the source alone.
            channel.config().setOption(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true);
        } catch (ChannelException e) {
            throw outOfDescriptors(e);
        }
        open.incrementAndGet();
        channel.closeFuture().addListener(_ -> open.decrementAndGet());
        return channel;
    }

    /**
     * Where a new HTTP/1.1 socket is to connect from; null leaves it to the kernel. Once 14,000 sockets of one address,
     * closed ones included, lead to one port, the kernel searches them all for each new one, which takes a millisecond.
     * Network faults know callers by the address 127.0.0.1, but then no gateway has that address.
     */
    @Nullable
    InetSocketAddress source(InetSocketAddress to) {
        if (!to.getAddress().equals(LOOPBACK)) {
            return null;
        }
        return SOURCES.get(Math.floorMod(sourceTurn.getAndIncrement(), SOURCES.size()));
    }

    /** Told why each dial failed, since the kernel reports a lack of local ports only then. */
    void failed(Throwable cause) {
        if (String.valueOf(cause.getMessage()).contains(NO_LOCAL_PORT)) {
            shortage.compareAndSet(null, "the generator ran out of local ports; widen net.ipv4.ip_local_port_range");
        }
    }

    @Nullable
    String shortage() {
        return shortage.get();
    }

    private ChannelException outOfDescriptors(@Nullable Throwable cause) {
        if (shortage.get() == null) {
            shortage.set(String.format(
                    Locale.ROOT,
                    "the generator ran out of file descriptors, with %,d connections open; raise 'ulimit -n' from %,d",
                    open.get(),
                    limit));
        }
        return new ChannelException("no file descriptor to spare", cause);
    }
}
