package dev.tallowpay.rpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link LinkPort} of a process that is of no tier: a member of the control group, an agent or a command. */
public final class ControlPort implements LinkPort {
    private static final Duration PAUSE_OF_A_COMMAND = Duration.ofMillis(1);

    /** The control group's leader takes a thousand heartbeats a second, and each turn costs it three wake-ups. */
    private static final Duration PAUSE = Duration.ofMillis(10);

    private final TurnLoop loop;
    private final Handshake handshake;
    private final Dialer dialer;
    private final Envelopes envelopes;
    private final Listener listener;
    private volatile @Nullable Channel listening;

    /** @param source the address that its dials leave from, or null for the kernel's choice */
    public ControlPort(String name, @Nullable InetAddress source, List<byte[]> keys, @Nullable LinkTls tls) {
        loop = new TurnLoop(name, source == null ? PAUSE_OF_A_COMMAND : PAUSE);
        handshake = new Handshake(new Credentials(keys, ""));
        dialer = new Dialer(loop, source, tls);
        envelopes = new Envelopes(loop, dialer, handshake);
        listener = new Listener(
                loop,
                new Listener.Self(name, 0, tls, 0),
                handshake,
                new MapExchange(loop),
                new Recollections(),
                envelopes);
        loop.start();
    }

    /** Without this it still gets the replies to what it sends. */
    public void listen(InetSocketAddress address) throws IOException {
        var bound = listener.bind(address).awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw new IOException(
                    "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
        }
        listening = bound.channel();
    }

    /** Listens and dials at that address from now on, if this machine has it. Call on the loop. */
    public void moveTo(InetSocketAddress address) {
        Channel last = listening;
        if (last != null && !address.equals(last.localAddress())) {
            listener.bindAlso(address).addListener((ChannelFuture bound) -> {
                if (bound.isSuccess()) {
                    listening = bound.channel();
                    dialer.leaveFrom(address.getAddress());
                    last.close();
                }
            });
        }
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public Envelopes envelopes() {
        return envelopes;
    }

    @Override
    public void holdKeys(List<byte[]> keys) {
        loop.execute(() -> {
            handshake.hold(keys);
            envelopes.keysChanged();
            listener.keysChanged();
        });
    }

    @Override
    public void onCommand(Console console) {
        loop.execute(() -> listener.onCommand(console));
    }

    @Override
    public void onUnreachable(Consumer<InetSocketAddress> next) {
        loop.execute(() -> dialer.onUnreachable(next));
    }

    @Override
    public void close() {
        loop.stop();
    }
}
