package dev.tallowpay.harness.load.http;

import io.netty.buffer.ByteBuf;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** An HTTP/2 connection that one device has to itself. Its socket is in a {@link SocketHolder}. */
public final class OwnConnection implements Wire, RemoteSocket {
    /** How the making of a connection ended. */
    public enum Dial {
        OPENED,
        REFUSED,
        /** TCP connected, and the gateway hung up before the TLS handshake was over. */
        BROKEN_OFF,
        /** The device gave up. */
        TIMED_OUT
    }

    private enum State {
        DIALING,
        OPEN,
        HUNG_UP,
        ENDED
    }

    private final Switchboard switchboard;
    private final Trunk trunk;
    private final int gateway;
    private final int number;
    private final Http2Connection http2;
    private final List<Consumer<Dial>> waiting = new ArrayList<>(0);
    private State state = State.DIALING;
    private boolean leaving;
    private boolean flushQueued;

    OwnConnection(Switchboard switchboard, Trunk trunk, int gateway, Http2Connection http2) {
        this.switchboard = switchboard;
        this.trunk = trunk;
        this.gateway = gateway;
        this.http2 = http2;
        number = trunk.dial(this, gateway, true);
    }

    public int gateway() {
        return gateway;
    }

    public boolean dialing() {
        return state == State.DIALING;
    }

    public boolean open() {
        return state == State.OPEN && http2.open();
    }

    /** Only while it is {@link #dialing}. */
    public void whenDialed(Consumer<Dial> then) {
        waiting.add(then);
    }

    public void send(Exchange exchange) {
        http2.send(exchange, System.nanoTime());
    }

    public void ping(Runnable onReply) {
        http2.ping(List.of(onReply), System.nanoTime());
    }

    public void askForRoom(Consumer<Boolean> onReply) {
        http2.askForRoom(onReply, System.nanoTime());
    }

    /** Closes once the requests that it carries, or that wait for it, have ended. */
    public void leave() {
        leaving = true;
        if (state == State.OPEN) {
            http2.leave();
        }
    }

    @Override
    public void close() {
        State was = state;
        if (was == State.DIALING || was == State.OPEN) {
            state = State.HUNG_UP;
            trunk.tell(Note.HANG_UP, number, 0);
        }
        if (was == State.DIALING) {
            dialed(Dial.TIMED_OUT);
        }
    }

    @Override
    public void write(ByteBuf bytes) {
        if (state == State.OPEN) {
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
        if (state == State.DIALING) {
            state = State.OPEN;
            http2.opened(this, local.getPort());
            dialed(Dial.OPENED);
            if (leaving) {
                http2.leave();
            }
        }
    }

    @Override
    public void received(ByteBuf bytes) {
        if (state == State.OPEN) {
            http2.received(bytes);
        }
    }

    @Override
    public void ended(boolean connected) {
        State was = state;
        state = State.ENDED;
        http2.closed();
        if (was == State.DIALING) {
            dialed(connected ? Dial.BROKEN_OFF : Dial.REFUSED);
        }
    }

    private void dialed(Dial how) {
        switchboard.count(how);
        waiting.forEach(then -> then.accept(how));
        waiting.clear();
    }
}
