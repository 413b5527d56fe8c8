package dev.tallowpay.node.control;

import dev.tallowpay.control.io.Environment;
import dev.tallowpay.control.io.Transport;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Endpoint;
import dev.tallowpay.control.wire.Envelope;
import dev.tallowpay.control.wire.KeyRing;
import dev.tallowpay.node.config.LinkConfig;
import dev.tallowpay.node.config.Tls;
import dev.tallowpay.node.tls.TlsContexts;
import dev.tallowpay.rpc.ControlPort;
import dev.tallowpay.rpc.Envelopes;
import dev.tallowpay.rpc.LinkPort;
import dev.tallowpay.rpc.LinkTls;
import dev.tallowpay.rpc.Trusted;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The control group's {@link Transport}, on a process's link port. */
final class LinkTransport implements Transport {
    private static final Duration OWN_NAME_PERIOD = Duration.ofSeconds(5);

    private final LinkPort port;
    private final HostNames names;
    private final LinkKeys keys;
    /** The connection on which each process last asked something. It belongs to the loop. */
    private final Map<Endpoint, Envelopes.Sender> askers = new HashMap<>();

    private @Nullable KeyRing held;

    private long incarnation;

    /** A recovered cluster may not know that the key with which this process started has been retired. */
    private boolean recovered;

    LinkTransport(LinkPort port, HostNames names, LinkKeys keys) {
        this.port = port;
        this.names = names;
        this.keys = keys;
        port.onUnreachable(names::unreachable);
    }

    /** For a member of the control group, or an agent. */
    static LinkTransport listening(String name, LinkConfig link, int number, ClusterState view, @Nullable LinkTls tls)
            throws IOException {
        HostNames names = new HostNames();
        InetAddress own = names.require(link.address());
        LinkKeys keys = LinkKeys.read(link.keyFile());
        ControlPort port = new ControlPort(name, own, keys.held(view), tls);
        port.listen(new InetSocketAddress(own, number));
        // Whoever restarts a host's nodes for its new address may not think of this process.
        port.loop()
                .execute(() -> port.loop().every(OWN_NAME_PERIOD, () -> {
                    port.moveTo(names.at(link.address(), number));
                    names.search(link.address());
                }));
        return new LinkTransport(port, names, keys);
    }

    /** For a command. */
    static LinkTransport dialling(LinkConfig link, ClusterState view) throws IOException {
        LinkKeys keys = LinkKeys.read(link.keyFile());
        Tls tls = link.tls();
        var port = new ControlPort("command", null, keys.held(view), tls == null ? null : TlsContexts.links(tls));
        return new LinkTransport(port, new HostNames(), keys);
    }

    LinkPort port() {
        return port;
    }

    Environment environment(String address, int number) {
        return new Environment(
                Endpoint.newBuilder().setAddress(address).setPort(number).build(),
                port.loop()::nanos,
                new SecureRandom(),
                this);
    }

    /** The receiver runs on the loop. */
    void onEnvelope(Consumer<Envelope> receiver) {
        port.loop()
                .execute(() -> port.envelopes().onEnvelope((sender, bytes) -> {
                    Envelope envelope = Trusted.parse(Envelope.parser(), bytes);
                    Endpoint from = envelope.getFrom();
                    if (!isReply(envelope) && !sender.equals(askers.put(from, sender))) {
                        sender.whenClosed(() -> askers.remove(from, sender));
                    }
                    receiver.accept(envelope);
                }));
    }

    /** Holds the view's link keys from now on. Call from one thread. */
    void follow(ClusterState view) {
        recovered |= incarnation != 0 && incarnation != view.getIdentity().getIncarnation();
        incarnation = view.getIdentity().getIncarnation();
        if (!Objects.equals(view.getLinkKeys(), held)) {
            held = view.getLinkKeys();
            port.holdKeys(recovered ? LinkKeys.accepted(view) : keys.held(view));
        }
    }

    /** From any thread. */
    @Override
    public void send(Endpoint to, Envelope envelope) {
        byte[] bytes = envelope.toByteArray();
        boolean reply = isReply(envelope);
        port.loop().execute(() -> {
            if (reply) {
                Optional.ofNullable(askers.get(to)).ifPresent(asker -> asker.post(bytes));
            } else {
                port.envelopes().send(names.at(to.getAddress(), to.getPort()), bytes);
            }
        });
    }

    private static boolean isReply(Envelope envelope) {
        return envelope.hasHeartbeatReply() || envelope.hasResponse();
    }
}
