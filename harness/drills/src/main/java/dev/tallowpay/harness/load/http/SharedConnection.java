package dev.tallowpay.harness.load.http;

import dev.tallowpay.client.connection.Dial;
import dev.tallowpay.overload.StandbySetting;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a device takes for a connection of its own, while its requests go over a {@link Gateway}'s few sockets. It meets
 * what those meet: it opens when the gateway's process replies, is refused or times out when their dials do, and closes
 * with them. Only the packets and the CPU of its handshake are missing.
 */
public final class SharedConnection extends DeviceConnection implements Gateway.Listener {
    private final Gateway carrier;

    /** The newest request under way, which links to the others. */
    private @Nullable Stream newest;

    private int underWay;
    private boolean leaving;
    private boolean listening;

    public SharedConnection(int gateway, Gateway carrier) {
        super(gateway);
        this.carrier = carrier;
    }

    /** Begins the dial. Returns what is to be run after {@link Dial#CONNECT_TIMEOUT}. */
    public Runnable dial() {
        ping();
        return () -> {
            if (dialing() && carrier.dropsPackets()) {
                close();
            }
        };
    }

    /** Passes on what a {@link Lookout} has heard: the name of the unfit gateway, or 0. */
    public void tell(int unfitName) {
        heardSettings(Map.of(StandbySetting.UNFIT, (long) unfitName));
    }

    @Override
    public void send(Exchange exchange) {
        var stream = new Stream(exchange);
        sent();
        carrier.send(stream);
    }

    /** The question is lost if its socket is replaced, which a device's own would not be. So it also listens. */
    @Override
    public void askForRoom(Consumer<Boolean> onReply) {
        carrier.askForRoom(onReply);
        ping();
        asked();
    }

    @Override
    protected int capacity() {
        if (!leaving && !dialing() && carrier.hasClosed()) {
            leaving = true;
            // Not now, while the device looks through its connections.
            carrier.soon(this::closeWhenIdle);
        }
        return leaving ? 0 : Integer.MAX_VALUE;
    }

    @Override
    protected int underWay() {
        return underWay;
    }

    @Override
    protected boolean ping() {
        if (!listening) {
            listening = true;
            carrier.listen(this);
        }
        return true;
    }

    @Override
    public void replied() {
        listening = false;
        heard();
        dialed(Dial.OPENED);
    }

    @Override
    public void refused() {
        listening = false;
        dialed(Dial.REFUSED);
        closeWhenIdle();
    }

    @Override
    protected void closeWhenIdle() {
        leaving = true;
        if (underWay == 0) {
            close();
        }
    }

    @Override
    protected void close() {
        leaving = true;
        dialed(Dial.TIMED_OUT);
        ended();
        List<Stream> cut = new ArrayList<>();
        for (Stream stream = newest; stream != null; stream = stream.older) {
            cut.add(stream);
        }
        cut.reversed().forEach(Stream::cut);
    }

    private final class Stream implements Exchange, Runnable {
        private final Exchange exchange;
        private @Nullable Stream older;
        private @Nullable Stream newer;

        /** Null unless the request has left, and has not ended. */
        private @Nullable Runnable abandon;

        Stream(Exchange exchange) {
            this.exchange = exchange;
            older = newest;
            if (older != null) {
                older.newer = this;
            }
            newest = this;
            underWay++;
        }

        @Override
        public Outgoing depart(int port, Runnable abandon) {
            this.abandon = abandon;
            return exchange.depart(port, this);
        }

        /** Abandons the request. */
        @Override
        public void run() {
            if (abandon != null) {
                abandon.run();
                end();
            }
        }

        void cut() {
            if (abandon != null) {
                run();
                exchange.lost();
            }
        }

        @Override
        public void answered(Answer answer, Inbox.Reading reading) {
            heard();
            end();
            exchange.answered(answer, reading);
        }

        @Override
        public void reset() {
            heard();
            end();
            exchange.reset();
        }

        @Override
        public void lost() {
            leaving = true;
            end();
            exchange.lost();
        }

        @Override
        public void unreachable() {
            leaving = true;
            end();
            exchange.unreachable();
        }

        private void end() {
            abandon = null;
            if (older != null) {
                older.newer = newer;
            }
            if (newer != null) {
                newer.older = older;
            } else {
                newest = older;
            }
            underWay--;
            if (leaving) {
                closeWhenIdle();
            }
        }
    }
}
