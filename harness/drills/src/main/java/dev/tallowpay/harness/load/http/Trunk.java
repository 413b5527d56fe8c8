package dev.tallowpay.harness.load.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A {@link Switchboard}'s line to one {@link SocketHolder}, and the connections that go over it. */
final class Trunk extends SimpleChannelInboundHandler<ByteBuf> {
    private final Switchboard switchboard;
    private final Channel channel;

    /** By number. */
    private final List<@Nullable RemoteSocket> connections = new ArrayList<>();

    private final ArrayDeque<Integer> freeNumbers = new ArrayDeque<>();
    private @Nullable ByteBuf out;

    Trunk(Switchboard switchboard, Channel channel) {
        this.switchboard = switchboard;
        this.channel = channel;
    }

    int size() {
        return connections.size() - freeNumbers.size();
    }

    /** Returns the connection's number. With {@code http2} the holder does any TLS, and otherwise only TCP. */
    int dial(RemoteSocket connection, int gateway, boolean http2) {
        if (freeNumbers.isEmpty()) {
            freeNumbers.add(connections.size());
            connections.add(null);
        }
        int number = freeNumbers.remove();
        connections.set(number, connection);
        tell(Note.DIAL, number, Integer.BYTES + 1).writeInt(gateway).writeBoolean(http2);
        return number;
    }

    ByteBuf tell(Note kind, int number, int bytes) {
        if (out == null) {
            out = channel.alloc().directBuffer();
        }
        return kind.write(out, number, bytes);
    }

    void flush(long now) {
        if (out != null) {
            ByteBuf notes = tell(Note.MARK, 0, Long.BYTES).writeLong(now);
            out = null;
            channel.writeAndFlush(notes, channel.voidPromise());
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf note) {
        Note kind = Note.read(note);
        int number = note.readInt();
        switch (kind) {
            case OPENED -> connection(number).opened(address(note));
            case BYTES -> connection(number).received(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(note)));
            case ENDED -> {
                RemoteSocket ended = connection(number);
                connections.set(number, null);
                freeNumbers.add(number);
                ended.ended(note.readBoolean());
            }
            case LAG -> switchboard.lagged(note.readLong());
            case SHORTAGE -> switchboard.ranShort(note.toString(UTF_8));
            case DIAL, HANG_UP, MARK -> throw new IllegalStateException("a socket holder sent " + kind);
        }
    }

    private static InetSocketAddress address(ByteBuf note) {
        int port = note.readInt();
        return new InetSocketAddress(InetAddress.ofLiteral(note.toString(UTF_8)), port);
    }

    private RemoteSocket connection(int number) {
        return Objects.requireNonNull(connections.get(number));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        switchboard.ranShort("the generator lost a process that held its devices' sockets");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        switchboard.ranShort("the generator's line to a process that holds sockets failed: " + cause);
        context.close();
    }
}
