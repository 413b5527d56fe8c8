package dev.tallowpay.rpc;

import dev.tallowpay.overload.Deadline;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A connection that this node opened, and the calls in flight on it. */
final class Outgoing extends Connection implements ClockCheck.Witness {
    /** A peer's clock may have stood still for this long before a call's ping shows it. Prices have that much slack. */
    private static final long UNCONFIRMED_NANOS = Duration.ofSeconds(2).toNanos();

    private record Pending(CallContext context, long sentAt, Consumer<Reply> done) {}

    private final TurnLoop loop;
    private final Handshake handshake;
    private final Frame.Hello hello;
    private final Link link;
    private final WorkObserver observer;
    private final MapExchange maps;
    private final Recollections recollections;
    private final @Nullable ClockCheck clockCheck;
    private final Runnable settled;
    private final boolean onLoopback;
    private final Heartbeat heartbeat;
    private final SlowStart slowStart;
    private final IdTable<Pending> pending = new IdTable<>();
    private @Nullable PeerClock peerClock;
    private Standing standing = Standing.STANDBY;
    private @Nullable Long stoodDownAt;
    private long nextExpiry;
    private long pingedAheadAt;

    /** @param settled runs after a frame that leaves it waiting for nothing */
    Outgoing(
            TurnLoop loop,
            Channel channel,
            Handshake handshake,
            Peer self,
            Link link,
            WorkObserver observer,
            MapExchange maps,
            Recollections recollections,
            ClockCheck clockCheck,
            Runnable settled) {
        super(loop, channel);
        this.settled = settled;
        this.recollections = recollections;
        this.clockCheck = self.sharesMachineWith(link.peer()) ? null : clockCheck;
        this.pingedAheadAt = loop.nanos();
        this.maps = maps;
        this.loop = loop;
        this.handshake = handshake;
        this.hello = new Frame.Hello(Handshake.VERSION, self.tier(), self.index(), self.id(), handshake.nonce());
        this.link = link;
        this.onLoopback = link.peer().isOnLoopback();
        this.observer = observer;
        this.heartbeat = new Heartbeat(loop.nanos());
        this.slowStart = new SlowStart(loop.nanos());
    }

    Peer peer() {
        return link.peer();
    }

    Standing standing() {
        return standing;
    }

    /** Whether the peer gave notice, after that moment, that it no longer serves. */
    boolean stoodDownAfter(long moment) {
        return stoodDownAt != null && stoodDownAt - moment > 0;
    }

    Heartbeat heartbeat() {
        return heartbeat;
    }

    SlowStart slowStart() {
        return slowStart;
    }

    int inFlight() {
        return pending.size();
    }

    /** How long the call that has just got its reply had lain unread. 0 where all nodes share one machine's CPUs. */
    long unreadNanos() {
        return peerClock == null || onLoopback ? 0 : peerClock.waitedOutward();
    }

    /** Stops waiting for the calls that have these listeners. */
    void giveUp(Predicate<Consumer<Reply>> chosen) {
        pending.removeIf(call -> chosen.test(call.done))
                .forEach(call -> call.done.accept(new Reply.Unknown(Cause.UNAVAILABLE)));
    }

    /** Whether the peer has as many calls as it is trusted with. */
    boolean full() {
        return !slowStart.allowsAnother(pending.size());
    }

    void call(Call call, long now, Consumer<Reply> done) {
        PeerClock clock = Objects.requireNonNull(peerClock, "not established");
        if (now - clock.confirmedAt() > UNCONFIRMED_NANOS && now - pingedAheadAt > UNCONFIRMED_NANOS) {
            pingedAheadAt = now;
            ping(now);
        }
        CallContext context = call.context();
        long deadline = context.deadline().nanos();
        if (pending.isEmpty() || deadline - nextExpiry < 0) {
            nextExpiry = deadline;
        }
        int id = pending.add(new Pending(context, now, done));
        loop.countCalls(1);
        context.feedback().sentOn();
        heartbeat.sent(now);
        send(new Frame.Request(
                id,
                context.flow(),
                context.retry(),
                context.probe(),
                call.shard(),
                context.trace(),
                clock.noLaterThan(deadline),
                clock.replyBy(context.refuseBy().nanos()),
                clock.dueAt(now),
                context.tokenKey(),
                call.body()));
    }

    /** Sends a message, to which no reply will come. */
    void tell(byte[] message, long now) {
        send(new Frame.Message(message));
        observer.sent(WorkObserver.Upkeep.REPLICATION);
        if (heartbeat.told(now)) {
            ping(now);
        }
    }

    @Override
    public boolean canVouchSince(long instant) {
        return peerClock != null && instant - peerClock.inStepSince() > 0 && writable() && !heartbeat.silent();
    }

    @Override
    public void askTime(long now) {
        heartbeat.sent(now);
        link.watch();
        ping(now, true);
    }

    /** Whether a reply or a pong is still to come. */
    boolean waiting() {
        return !pending.isEmpty() || heartbeat.waiting();
    }

    void tick(long now, long awakeNanos) {
        if (heartbeat.tick(now, awakeNanos)) {
            ping(now);
        }
        if (!pending.isEmpty() && now - nextExpiry >= 0) {
            expire(now);
        }
    }

    private void expire(long now) {
        nextExpiry = now + Long.MAX_VALUE;
        List<Pending> expired = pending.removeIf(call -> {
            Deadline deadline = call.context.deadline();
            if (!deadline.expiredAt(now) && deadline.remainingNanos(now) < nextExpiry - now) {
                nextExpiry = deadline.nanos();
            }
            return deadline.expiredAt(now);
        });
        loop.countCalls(-expired.size());
        expired.forEach(call -> call.done.accept(new Reply.Unknown(Cause.EXPIRED)));
    }

    @Override
    void received(Frame frame) {
        long now = loop.roughClock().nanos();
        heartbeat.heard(now);
        switch (frame) {
            case Frame.Proof proof when !trusted() -> answerChallenge(proof, now);
            case Frame.Proof renewed -> verify(renewed);
            case Frame.Pong pong when trusted() -> onPong(pong, now);
            case Frame.Notice notice when trusted() -> onNotice(notice.standing(), now);
            case Frame.Response response when peerClock != null -> onResponse(response, now);
            case Frame.Reached reached when trusted() -> recollections.keep(link.peer(), reached.landmark());
            case Frame.AboutMap news when trusted() -> maps.received(this, news);
            default -> reject("unexpected frame");
        }
        if (!waiting()) {
            settled.run();
        }
    }

    private void onNotice(Standing next, long now) {
        if (standing == Standing.SERVING) {
            stoodDownAt = now;
        }
        standing = next;
    }

    private void answerChallenge(Frame.Proof proof, long now) {
        var callee = new Handshake.Callee(peer().name(), peer().id(), 0);
        Handshake.Proofs proofs = handshake.new Proofs(Handshake.Side.CALLER, hello, callee, proof.nonce());
        if (verify(proofs, proof)) {
            prove(proofs);
            maps.opened(this);
            ping(now);
        }
    }

    private void ping(long now) {
        ping(now, false);
    }

    private void ping(long now, boolean asksTime) {
        PeerClock clock = link.clock();
        send(new Frame.Ping(
                now, true, asksTime, clock == null ? null : clock.estimate(now), recollections.keptFor(link.peer())));
        observer.sent(WorkObserver.Upkeep.HEARTBEATS);
    }

    private void onPong(Frame.Pong pong, long now) {
        standing = pong.standing();
        heartbeat.roundTrip(now - pong.pingSentAt());
        // A node that calls only its own machine's has no other way to know.
        if (pong.stoodStillAfter() != null && pong.onCallersClock(now)) {
            loop.standstills().provedSince(pong.stoodStillAfter());
        }
        if (peerClock == null) {
            PeerClock earlier = link.clockOf(pong.process());
            if (earlier != null) {
                earlier.checkOwnClock(pong.sentAt(), now);
            }
            peerClock = new PeerClock(loop.standstills(), pong.pingSentAt(), pong.sentAt(), now);
            link.established(this, peerClock, pong.process());
        } else {
            peerClock.observe(pong.pingSentAt(), pong.sentAt(), pong.sentAt(), now);
            if (clockCheck != null) {
                clockCheck.answered(this, pong.pingSentAt());
            }
        }
    }

    private void onResponse(Frame.Response response, long now) {
        Pending call = pending.remove(response.id());
        if (call == null) {
            return; // It timed out.
        }
        loop.countCalls(-1);
        long waited =
                Objects.requireNonNull(peerClock).observe(call.sentAt, response.receivedAt(), response.sentAt(), now);
        Feedback feedback = call.context.feedback();
        feedback.queued(response.queuedNanos() + loop.queuedPartOf(waited));
        feedback.sentAt(response.sinceLastSendNanos() < 0 ? call.sentAt : now - waited - response.sinceLastSendNanos());
        feedback.allow(response.retryShare());
        call.done.accept(response.reply());
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        send(hello);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        maps.closed(this);
        link.closed(this);
        List<Pending> lost = pending.removeIf(_ -> true);
        loop.countCalls(-lost.size());
        lost.forEach(call -> call.done.accept(new Reply.Unknown(Cause.UNAVAILABLE)));
    }
}
