package dev.tallowpay.harness.load.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.client.connection.Dial;
import dev.tallowpay.harness.load.http.Dialer.Address;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A process that holds as many of the devices' sockets as one process may, and does their TCP and TLS. It knows nothing
 * of HTTP or of devices, and ends when its {@link Switchboard} hangs up.
 */
public final class SocketHolder extends SimpleChannelInboundHandler<ByteBuf> {
    private final Channel switchboard;
    private final List<Address> gateways;
    private final @Nullable SslContext tls;
    private final Sockets sockets = new Sockets();
    private final Map<Integer, Channel> held = new HashMap<>();
    private final Runnable flush = this::flush;
    private @Nullable ByteBuf out;
    private boolean flushQueued;
    private boolean toldOfShortage;

    private SocketHolder(Channel switchboard, List<Address> gateways, @Nullable SslContext tls) {
        this.switchboard = switchboard;
        this.gateways = gateways;
        this.tls = tls;
    }

    /** Takes the switchboard's socket file, the authority's certificate or nothing, and the gateways' URLs. */
    public static void main(String[] arguments) throws IOException, CertificateException {
        SslContext tls = arguments[1].isEmpty() ? null : tls(Path.of(arguments[1]));
        List<Address> gateways =
                Stream.of(arguments).skip(2).map(URI::create).map(Address::of).toList();
        EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        try {
            new Bootstrap()
                    .group(loop)
                    .channel(EpollDomainSocketChannel.class)
                    .handler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel channel) {
                            channel.pipeline().addLast(Note.splitter(), new SocketHolder(channel, gateways, tls));
                        }
                    })
                    .connect(new DomainSocketAddress(arguments[0]))
                    .syncUninterruptibly()
                    .channel()
                    .closeFuture()
                    .syncUninterruptibly();
        } finally {
            // The kernel closes the sockets far sooner than the loop would.
            Runtime.getRuntime().halt(0);
        }
    }

    /** With the key exchange that our client offers. */
    private static SslContext tls(Path authority) throws IOException, CertificateException {
        return Dialer.offering(ApplicationProtocolNames.HTTP_2)
                .sslProvider(SslProvider.OPENSSL_REFCNT)
                .option(OpenSslContextOption.GROUPS, new String[] {"x25519"})
                .trustManager(new TrustOnce(authority))
                .endpointIdentificationAlgorithm(null)
                .build();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf note) {
        Note kind = Note.read(note);
        int number = note.readInt();
        Channel socket = held.get(number);
        if (kind == Note.DIAL) {
            dial(number, gateways.get(note.readInt()), note.readBoolean());
        } else if (kind == Note.MARK) {
            // It is not worth a wake-up of its own.
            Note.LAG.write(out(), 0, Long.BYTES).writeLong(System.nanoTime() - note.readLong());
        } else if (socket != null && kind == Note.BYTES) {
            socket.writeAndFlush(note.retain(), socket.voidPromise());
        } else if (socket != null) {
            hangUp(socket);
        }
    }

    /** TLS would wait to say goodbye, even in the middle of its handshake. */
    private static void hangUp(Channel socket) {
        SslHandler handler = socket.pipeline().get(SslHandler.class);
        if (handler == null || handler.handshakeFuture().isSuccess()) {
            socket.close();
        } else {
            socket.pipeline().context(handler).close();
        }
    }

    private void dial(int number, Address to, boolean http2) {
        HeldSocket reporter = new HeldSocket(this, number);
        Channel socket;
        try {
            socket = sockets.open(true);
        } catch (ChannelException outOfDescriptors) {
            ended(number, reporter);
            return;
        }
        if (tls != null && http2) {
            // It names no peer, or one device would resume another's session. The device keeps the time.
            SslHandler handler = tls.newHandler(socket.alloc());
            handler.setHandshakeTimeoutMillis(0);
            socket.pipeline().addLast(handler);
        }
        held.put(number, socket);
        socket.pipeline().addLast(reporter);
        socket.config()
                .setOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, http2 ? (int) Dial.CONNECT_TIMEOUT.toMillis() : 0);
        switchboard.eventLoop().register(socket);
        socket.closeFuture().addListener(_ -> switchboard.eventLoop().execute(() -> ended(number, reporter)));
        socket.connect(to.socket(), http2 ? null : sockets.source(to.socket())).addListener(dial -> {
            if (!dial.isSuccess()) {
                sockets.failed(dial.cause());
                socket.close();
            }
        });
    }

    private void ended(int number, HeldSocket reporter) {
        held.remove(number);
        report(Note.ENDED, number, 1).writeBoolean(reporter.connected());
        String shortage = sockets.shortage();
        if (shortage != null && !toldOfShortage) {
            toldOfShortage = true;
            byte[] text = shortage.getBytes(UTF_8);
            report(Note.SHORTAGE, 0, text.length).writeBytes(text);
        }
    }

    /** All the notes of one turn of the loop leave in one write. */
    ByteBuf report(Note kind, int number, int bytes) {
        if (!flushQueued) {
            flushQueued = true;
            switchboard.eventLoop().execute(flush);
        }
        return kind.write(out(), number, bytes);
    }

    private ByteBuf out() {
        if (out == null) {
            out = switchboard.alloc().directBuffer();
        }
        return out;
    }

    private void flush() {
        ByteBuf notes = out();
        out = null;
        flushQueued = false;
        switchboard.writeAndFlush(notes, switchboard.voidPromise());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            context.fireExceptionCaught(cause);
        }
        context.close();
    }
}
