package dev.tallowpay.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What both protocols share, at the socket's end of the pipeline: which loop serves the caller, what it makes us
 * hold, and for how long. Times are counted in the server's sweeps, so that our own pause is never the caller's fault.
 */
final class Connection extends ChannelInboundHandlerAdapter {
    /** A caller with no more time than this has chosen not to wait. */
    static final long USUAL_DEADLINE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final Duration MOVE_RETRY = Duration.ofMillis(10);

    /** Tripled each time, so that nine knocks span the longest deadline. */
    private static final Duration FIRST_KNOCK_GAP = Duration.ofMillis(10);

    /** After such a wait this turn may be a long one too, so answers do not wait for its end. */
    private static final long BEHIND_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private volatile Connections all;

    /** The thread of {@link #all}, which alone may use this connection; null while it moves to another. */
    private volatile @Nullable Thread owner = Thread.currentThread();

    private final Channel channel;
    private final Intake intake;
    private @Nullable Session session;

    private boolean leaving;
    private boolean inputEnded;
    private boolean lingering;
    private boolean proxied;
    private boolean shared;
    private long tokenEnd;

    private int inProgress;
    private long activeIn;
    private long heldBytes;
    private int unwritten;
    private long wroteIn;
    boolean flushQueued;

    Connection(Connections all, Channel channel, long connectedAfter) {
        this.all = all;
        this.channel = channel;
        this.intake = new Intake(this, channel, connectedAfter);
        this.activeIn = all.sweep();
    }

    /** A hash of the caller's address. One IPv6 host can choose the second half of its own, so that is left out. */
    long source() {
        if (!(channel.remoteAddress() instanceof InetSocketAddress remote)) {
            return 0;
        }
        byte[] address = Arrays.copyOf(remote.getAddress().getAddress(), Long.BYTES);
        return new SplittableRandom(ByteBuffer.wrap(address).getLong()).nextLong();
    }

    void speak(Session protocol) {
        session = protocol;
        if (all.passesOn()) {
            all.loop().execute(() -> execute(this::leaveHandshakeLoop));
        }
    }

    private void leaveHandshakeLoop() {
        if (all.passesOn() && channel.isOpen()) {
            if (canMove()) {
                moveTo(all.onward());
            } else {
                after(MOVE_RETRY, this::leaveHandshakeLoop);
            }
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        if (lingering) {
            input.release();
            return;
        }
        intake.onRead(!input.isWritable());
        if (session != null) {
            session.onInput(input.readableBytes());
        }
        intake.judge();
        context.fireChannelRead(input);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        intake.onReadComplete();
        context.fireChannelReadComplete();
        if (intake.waitedNanos() > BEHIND_NANOS) {
            all.handler().hurry();
            flush();
        }
        all.enforceHeldLimit();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        all.remove(this);
        context.fireChannelInactive();
    }

    /** Runs the task on the loop that has the connection by then. Any thread may call this. */
    void execute(Runnable task) {
        if (onOwnLoop()) {
            task.run();
        } else {
            all.loop().execute(() -> execute(task));
        }
    }

    void after(Duration delay, Runnable task) {
        all.loop().after(delay, () -> execute(task));
    }

    boolean onOwnLoop() {
        return Thread.currentThread().equals(owner);
    }

    /** Not in the middle of a handshake or a write, whose callbacks Netty would run on the old loop. */
    boolean canMove() {
        return session != null && unwritten == 0 && !leaving;
    }

    void moveTo(Connections wanted) {
        leaving = true;
        owner = null;
        channel.deregister().addListener(_ -> {
            leaving = false;
            if (!channel.isOpen()) {
                // Netty has yet to report that, and will do so on this loop.
                owner = Thread.currentThread();
                return;
            }
            Connections target = canMove() ? wanted : all;
            intake.age().beginRead(all.horizon().nanos(), 0);
            all.release(this);
            all = target;
            target.loop().execute(this::arrive);
        });
    }

    private void arrive() {
        owner = Thread.currentThread();
        all.hold(heldBytes);
        all.adopt(this);
        // No poll of this loop has looked at the socket so far.
        intake.age().leaveUnread(now());
        all.loop().netty().register(channel);
        flushSoon();
        tellNews();
        if (all.closing()) {
            announceClose();
        } else if (all.passesOn()) {
            after(MOVE_RETRY, this::leaveHandshakeLoop);
        }
    }

    Intake intake() {
        return intake;
    }

    /** After a request that got no prompt answer, the kernel would acknowledge the next in a packet of its own. */
    void delayAcknowledgements() {
        if (channel.isActive()) {
            socket().config().setTcpQuickAck(false);
        }
    }

    LinkWatch.Delivery delivery() {
        if (!channel.isActive()) {
            return LinkWatch.Delivery.ACKNOWLEDGED;
        }
        EpollTcpInfo tcp = socket().tcpInfo();
        return LinkWatch.Delivery.of(tcp.unacked(), tcp.retransmits(), tcp.probes());
    }

    EpollSocketChannel socket() {
        return (EpollSocketChannel) channel;
    }

    @Nullable
    Session session() {
        return session;
    }

    /** A pause's backlog is served one request at a time, since the time that each takes decides on the next. */
    void serve(Inbound request, Consumer<Outbound> respond) {
        all.handler().handle(request, respond);
        if (intake.overdue()) {
            all.handler().hurry();
        }
    }

    /** A request's headers have come. */
    void enrol(Inbound request) {
        proxied = request.proxied();
        long earlier = tokenEnd;
        tokenEnd = request.tokenEnd() == 0 ? earlier : request.tokenEnd();
        // A proxy that does not say so still shows by mixing its callers.
        shared = proxied || (earlier != 0 && earlier != tokenEnd);
    }

    /** Whether its latest request looked like a proxy's or a server's. A device's token changes too, but seldom. */
    boolean shared() {
        return shared;
    }

    /** For a protocol without pings. */
    void watchWhenQuiet() {
        if (channel instanceof EpollSocketChannel socket) {
            all.keepAlive().onRequest(socket, intake.readAt());
        }
    }

    /** A closed connection has nothing unacknowledged either, and proves nothing. */
    void reportAlive(long at) {
        if (channel.isActive() && !lingering && !proxied) {
            all.handler().linkAlive(at);
        }
    }

    void requestBegan() {
        inProgress++;
    }

    void requestEnded() {
        inProgress--;
        markActive();
    }

    void markActive() {
        if (activeIn != all.sweep()) {
            activeIn = all.sweep();
            all.touch(this);
        }
    }

    /** Charges the caller for memory, or with a negative number gives it back. */
    void hold(long bytes) {
        heldBytes += bytes;
        all.hold(bytes);
    }

    /** Charges the caller for output that waits for it, and starts the clock on its reading. */
    void owe(int bytes) {
        hold(bytes);
        if (unwritten++ == 0) {
            wroteIn = all.sweep();
        }
    }

    void settle(int bytes) {
        hold(-bytes);
        unwritten--;
        wroteIn = all.sweep();
    }

    /** The promise for a write of this many bytes. */
    ChannelPromise promiseFor(int bytes) {
        owe(bytes);
        return channel.newPromise().addListener(_ -> settle(bytes));
    }

    void flushSoon() {
        all.flushAtEndOfTurn(this);
    }

    void flush() {
        if (session != null) {
            session.beforeFlush();
        }
        channel.flush();
    }

    void sweep(long slowIfFrom, long idleIfFrom) {
        if (unwritten > 0 && wroteIn <= slowIfFrom) {
            all.drop(this, Connections.Drop.SLOW_READER);
        } else if (session == null) {
            if (activeIn <= slowIfFrom) {
                all.drop(this, Connections.Drop.IDLE);
            }
        } else if (idle() && activeIn < idleIfFrom) {
            all.drop(this, Connections.Drop.IDLE);
        } else if (idle() && activeIn == idleIfFrom) {
            session.announceClose();
        } else {
            session.abandonRequestsFrom(slowIfFrom);
        }
    }

    void announceClose() {
        if (session != null) {
            session.announceClose();
        }
    }

    boolean standsBy() {
        return session != null && session.standsBy();
    }

    /** Returns whether there was any for this caller. */
    boolean tellNews() {
        return session != null && !lingering && channel.isActive() && session.tellNews();
    }

    void inputEnded() {
        if (session != null && !inputEnded) {
            inputEnded = true;
            session.abandonRequestsFrom(all.sweep());
            session.forEachOpenRequest(all.handler()::endInput);
            knock(session, FIRST_KNOCK_GAP);
        }
        closeWhenAnswered();
    }

    /**
     * A caller who has gone and one who only waits send the same FIN. Only the first answers bytes with a reset. The next
     * write then fails and closes the channel, which cancels its requests.
     */
    private void knock(Session door, Duration gap) {
        if (inProgress > 0 && !lingering && channel.isActive()) {
            door.knock();
            after(gap, () -> knock(door, gap.multipliedBy(3)));
        }
    }

    void closeWhenAnswered() {
        if (session == null) {
            abort();
        } else {
            session.closeWhenAnswered();
        }
    }

    /** Nothing more is read, or may be written. */
    void closeWhenDelivered() {
        if (!lingering) {
            lingering = true;
            intake.setReading(true);
            new Linger(this, socket()).begin();
        }
    }

    boolean lingering() {
        return lingering;
    }

    /** As if a handler of its pipeline had thrown that. Any thread may call this. */
    void fail(RuntimeException bug) {
        execute(() -> channel.pipeline().fireExceptionCaught(bug));
    }

    /** Closes the socket without waiting for any handler's goodbye. */
    void abort() {
        ChannelHandlerContext context = channel.pipeline().context(this);
        if (context != null) {
            context.close();
        }
        if (session != null) {
            session.discardAnswers();
        }
    }

    boolean idle() {
        return inProgress == 0 && unwritten == 0;
    }

    int inProgress() {
        return inProgress;
    }

    long heldBytes() {
        return heldBytes;
    }

    Connections all() {
        return all;
    }

    long now() {
        return all.loop().nanos();
    }
}
