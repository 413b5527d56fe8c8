package dev.tallowpay.harness.load;

import dev.tallowpay.harness.faults.SocketProbe;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Times one lane's bytes on their way to and from gateways on this machine, by watching the gateways' ends of its
 * connections. Only time in which bytes were seen to be under way counts, so a late look never excuses a gateway.
 */
final class LinkMeter implements AutoCloseable {
    /** With more connections than this, each is looked at less often than once a tick. */
    private static final int LOOKS_PER_TICK = 64;

    /** Told that what was written to a gateway from a local port at one moment had not arrived at another. */
    interface Trips {
        void add(int gateway, int port, long sentAt, long underWayAt);
    }

    /** A stream of bytes had reached this length at this time. */
    private record Mark(long bytes, long at) {}

    private final SocketProbe probe = new SocketProbe();
    private final ArrayDeque<Tap> taps = new ArrayDeque<>();
    private final Trips trips;
    private @Nullable Mark beingRead;

    LinkMeter(Trips trips) throws IOException {
        this.trips = trips;
    }

    /** For the head of one connection's pipeline. */
    ChannelHandler tap(int gateway) {
        return new Tap(gateway);
    }

    void tick() {
        for (int looks = Math.min(taps.size(), LOOKS_PER_TICK); looks > 0; looks--) {
            Tap tap = taps.remove();
            if (tap.look()) {
                taps.add(tap);
            }
        }
    }

    /** While an answer is being read: how long ago the gateway was seen to have written it, or 0. */
    long answerAgeNanos(long now) {
        return beingRead == null ? 0 : now - beingRead.at();
    }

    @Override
    public void close() {
        probe.close();
    }

    private record Ends(InetSocketAddress server, InetSocketAddress client) {}

    private final class Tap extends ChannelDuplexHandler {
        private final int gateway;
        private final ArrayDeque<Mark> sent = new ArrayDeque<>();
        private final ArrayDeque<Mark> answered = new ArrayDeque<>();
        private @Nullable Ends ends;
        private long sentBytes;
        private long answeredBytes;
        private long readBytes;
        private long lookedAt = System.nanoTime();
        private boolean closed;

        Tap(int gateway) {
            this.gateway = gateway;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            var channel = context.channel();
            ends = new Ends((InetSocketAddress) channel.remoteAddress(), (InetSocketAddress) channel.localAddress());
            taps.add(this);
            context.fireChannelActive();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            closed = true;
            context.fireChannelInactive();
        }

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            sentBytes += ((ByteBuf) message).readableBytes();
            sent.add(new Mark(sentBytes, System.nanoTime()));
            context.write(message, promise);
        }

        /** Hands the bytes on in the pieces in which they were written, so that each answer has its own age. */
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf in = (ByteBuf) message;
            while (in.isReadable()) {
                Mark mark = answered.peek();
                int length = mark == null
                        ? in.readableBytes()
                        : (int) Math.min(in.readableBytes(), mark.bytes() - readBytes);
                readBytes += length;
                if (mark != null && mark.bytes() == readBytes) {
                    answered.remove();
                }
                beingRead = mark;
                context.fireChannelRead(in.readRetainedSlice(length));
            }
            beingRead = null;
            in.release();
        }

        /** Returns whether to look again. TCP goes on delivering what was written before a close. */
        boolean look() {
            long before = System.nanoTime();
            Ends connection = Objects.requireNonNull(ends);
            SocketProbe.Bytes bytes = probe.serverEnd(connection.server(), connection.client());
            if (bytes == null && !closed) {
                // A lookup can also miss a connection that is just being established.
                return true;
            }
            while (!sent.isEmpty() && (bytes == null || sent.element().bytes() <= bytes.received())) {
                long sentAt = sent.remove().at();
                if (lookedAt > sentAt) {
                    trips.add(gateway, connection.client().getPort(), sentAt, lookedAt);
                }
            }
            lookedAt = before;
            if (bytes != null && bytes.written() > Math.max(answeredBytes, readBytes)) {
                answeredBytes = bytes.written();
                answered.add(new Mark(answeredBytes, System.nanoTime()));
            }
            return bytes != null && !(closed && sent.isEmpty());
        }
    }
}
