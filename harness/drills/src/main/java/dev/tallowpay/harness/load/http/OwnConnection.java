package dev.tallowpay.harness.load.http;

import dev.tallowpay.client.connection.Dial;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Settings;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Consumer;

/** An HTTP/2 connection that one device has to itself. Its socket is in a {@link SocketHolder}. */
public final class OwnConnection extends DeviceConnection implements Wire, RemoteSocket {
    private final Switchboard switchboard;
    private final Trunk trunk;
    private final int number;
    private final Http2Connection http2;
    private final long dialedAt = System.nanoTime();
    private boolean hungUp;
    private boolean flushQueued;

    OwnConnection(Switchboard switchboard, Trunk trunk, int gateway, Http2Connection http2) {
        super(gateway);
        this.switchboard = switchboard;
        this.trunk = trunk;
        this.http2 = http2;
        number = trunk.dial(this, gateway, true);
    }

    @Override
    public void send(Exchange exchange) {
        http2.send(exchange, System.nanoTime());
        sent();
    }

    @Override
    public void askForRoom(Consumer<Boolean> onReply) {
        http2.askForRoom(onReply, System.nanoTime());
        asked();
    }

    @Override
    protected void askForNews(int gatewayName) {
        http2.askForNews(gatewayName, System.nanoTime());
    }

    @Override
    public void settings(Http2Settings theirs) {
        heardSettings(theirs);
    }

    @Override
    protected int capacity() {
        if (hungUp) {
            return 0;
        }
        return dialing() ? Integer.MAX_VALUE : http2.maxStreams();
    }

    @Override
    protected int underWay() {
        return http2.streams();
    }

    @Override
    protected boolean ping() {
        http2.ping(List.of(), System.nanoTime());
        return true;
    }

    @Override
    protected void closeWhenIdle() {
        http2.leave();
    }

    @Override
    public void close() {
        if (!hungUp) {
            hungUp = true;
            trunk.tell(Note.HANG_UP, number, 0);
        }
        endDial(Dial.TIMED_OUT);
    }

    @Override
    public void write(ByteBuf bytes) {
        if (!hungUp) {
            trunk.tell(Note.BYTES, number, bytes.readableBytes()).writeBytes(bytes);
        }
        bytes.release();
    }

    @Override
    public void flushSoon() {
        if (!flushQueued) {
            flushQueued = true;
            switchboard.flushSoon(this);
        }
    }

    void flush(long now) {
        flushQueued = false;
        http2.flush(now);
    }

    @Override
    public void opened(InetSocketAddress local) {
        if (!hungUp) {
            http2.opened(this, local.getPort());
        }
    }

    @Override
    public void received(ByteBuf bytes) {
        if (!hungUp) {
            http2.received(bytes);
        }
    }

    @Override
    public void defer(Runnable write) {
        sendLater(write);
    }

    /** As in our client, it is open once the gateway's settings have come. */
    @Override
    public void decoded() {
        heard();
        endDial(Dial.OPENED);
    }

    @Override
    public void ended(boolean connected) {
        hungUp = true;
        http2.closed();
        if (connected) {
            endDial(Dial.BROKEN_OFF);
        } else {
            endDial(System.nanoTime() - dialedAt < Dial.CONNECT_TIMEOUT.toNanos() ? Dial.REFUSED : Dial.TIMED_OUT);
        }
        ended();
    }

    private void endDial(Dial how) {
        if (dialing()) {
            switchboard.count(how);
            dialed(how);
        }
    }
}
