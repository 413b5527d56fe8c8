package dev.tallowpay.rpc;

import dev.tallowpay.overload.Claim;
import dev.tallowpay.overload.Deadline;
import io.netty.channel.Channel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A connection that a peer opened to this node. */
final class Incoming extends Connection {
    private final TurnLoop loop;
    private final RpcSettings settings;
    private final Handshake handshake;
    private final Listener listener;
    private final byte[] nonce;
    private Frame.@Nullable Hello hello;
    private @Nullable Peer caller;
    private long heardAt;

    Incoming(TurnLoop loop, Channel channel, RpcSettings settings, Handshake handshake, Listener listener) {
        super(loop, channel);
        this.loop = loop;
        this.settings = settings;
        this.handshake = handshake;
        this.listener = listener;
        this.nonce = handshake.nonce();
        this.heardAt = loop.nanos();
    }

    long heardAt() {
        return heardAt;
    }

    @Override
    void received(Frame frame) {
        heardAt = loop.nanos();
        switch (frame) {
            case Frame.Request request when trusted() -> onRequest(request, heardAt);
            case Frame.Message message when caller != null -> listener.deliver(caller, message.body());
            case Frame.Ping ping when trusted() -> send(new Frame.Pong(ping.sentAt(), heardAt, listener.standing()));
            case Frame.Hello first when hello == null -> challenge(first);
            case Frame.Proof proof when hello != null && !trusted() -> verify(hello, proof);
            default -> reject("unexpected frame");
        }
    }

    private void challenge(Frame.Hello first) {
        if (first.version() != Handshake.VERSION) {
            reject("it speaks version " + first.version() + " of the protocol, not " + Handshake.VERSION);
            return;
        }
        hello = first;
        send(new Frame.Proof(nonce, handshake.sign(Handshake.Side.CALLEE, first, settings.self(), nonce)));
    }

    private void verify(Frame.Hello claimed, Frame.Proof proof) {
        List<Peer> tier = settings.roster().tier(claimed.tier());
        if (claimed.index() < 0
                || claimed.index() >= tier.size()
                || !handshake.verify(proof.signature(), Handshake.Side.CALLER, claimed, settings.self(), nonce)) {
            reject("it is no node of this cluster");
            return;
        }
        caller = tier.get(claimed.index());
        trust();
    }

    private void onRequest(Frame.Request request, long receivedAt) {
        var feedback = new Feedback();
        long late = receivedAt - request.dueAt();
        feedback.arrived(late);
        feedback.queued(loop.queuedPartOf(late));
        feedback.allow(settings.retryShare());
        var context = new CallContext(
                request.flow(),
                new Deadline(request.deadline()),
                new Deadline(request.refuseBy()),
                request.trace(),
                request.retry(),
                request.probe(),
                feedback,
                Claim.ANONYMOUS);
        int id = request.id();
        listener.handler().call(new Call(context, request.shard(), request.body()), reply -> {
            long now = loop.nanos();
            // Past the deadline the caller has timed out, or is about to. Only an answer could still be of use.
            if (reply instanceof Reply.Answer || !context.deadline().expiredAt(now)) {
                send(new Frame.Response(
                        id, receivedAt, now, feedback.queuedNanos(), (float) feedback.retryShare(), bounded(reply)));
            }
        });
    }

    /** Answers can be far larger than calls, so those for a caller that has stopped reading must not pile up. */
    private Reply bounded(Reply reply) {
        return reply instanceof Reply.Answer && !writable() ? new Reply.Unknown(Cause.OVERLOADED) : reply;
    }
}
