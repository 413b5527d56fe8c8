package dev.tallowpay.rpc;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Netty's epoll transport, with every open socket kept in the epoll set. Netty 4.2.21 takes out a socket that waits for no
 * event, as after its peer has finished sending, and closes it with its unsent output when it next waits for one.
 */
record KeptInEpoll(IoHandler epoll) implements IoHandler {
    /** Asks for no event. The errors and hang-ups that epoll reports unasked then come once, and not on every turn. */
    private static final EpollIoOps NOTHING = EpollIoOps.EPOLLET;

    static IoHandlerFactory factory() {
        return executor -> new KeptInEpoll(EpollIoHandler.newFactory().newHandler(executor));
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return new Kept(epoll.register(handle));
    }

    @Override
    public void initialize() {
        epoll.initialize();
    }

    /**
     * Always looks at the sockets, which {@link Loop#previousPoll} relies on. Netty does not if a task or a timer comes just
     * after it has decided to wait. With that task pending, its second run looks without waiting.
     */
    @Override
    public int run(IoHandlerContext context) {
        boolean meantToWait = context.canBlock();
        int events = epoll.run(context);
        return events == 0 && meantToWait && !context.canBlock() ? epoll.run(context) : events;
    }

    @Override
    public void prepareToDestroy() {
        epoll.prepareToDestroy();
    }

    @Override
    public void destroy() {
        epoll.destroy();
    }

    @Override
    public void wakeup() {
        epoll.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return epoll.isCompatible(handleType);
    }

    private record Kept(IoRegistration socket) implements IoRegistration {
        @Override
        public long submit(IoOps wanted) {
            return socket.submit(EpollIoOps.NONE.equals(wanted) ? NOTHING : wanted);
        }

        @Override
        @SuppressWarnings("TypeParameterUnusedInFormals") // The signature is Netty's.
        public <T> T attachment() {
            return socket.attachment();
        }

        @Override
        public boolean isValid() {
            return socket.isValid();
        }

        @Override
        public boolean cancel() {
            return socket.cancel();
        }
    }
}
