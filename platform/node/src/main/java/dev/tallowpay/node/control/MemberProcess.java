package dev.tallowpay.node.control;

import com.google.protobuf.ByteString;
import dev.tallowpay.control.member.ControlNode;
import dev.tallowpay.control.member.MemberDisk;
import dev.tallowpay.control.node.ViewCache;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Envelope;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.node.admin.Health;
import dev.tallowpay.node.config.LinkConfig;
import dev.tallowpay.node.config.NodeConfig;
import dev.tallowpay.node.config.WrappingKey;
import dev.tallowpay.node.tls.CertificateWatch;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.rpc.Console;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.InstantSource;
import java.util.Map;

/** A member of the control group, on real sockets and a real disk. It needs no orderly stop. */
public final class MemberProcess implements ControlThread.Part {
    private record Status(boolean ready, boolean leads, ClusterState view) {}

    private final ViewCache cache;
    private final ControlNode node;
    private final HostView host;
    private volatile Status status;

    private MemberProcess(NodeConfig config, ViewCache cache, ControlNode node) {
        host = new HostView(config, Runnable::run, cache::offer);
        this.cache = cache;
        this.node = node;
        status = new Status(false, false, cache.view());
    }

    public static void start(NodeConfig config, Node self, ViewCache cache) throws IOException {
        LinkConfig link = config.link();
        var certificates = new CertificateWatch(link.tls(), false, InstantSource.system());
        // The port is bound first: a second process for the same node must fail before it touches the log.
        LinkTransport transport =
                LinkTransport.listening(config.name(), link, self.getLinkPort(), cache.view(), certificates.links());
        ControlThread thread = new ControlThread(transport, cache);
        MemberProcess member = new MemberProcess(
                config,
                cache,
                new ControlNode(
                        transport.environment(link.address(), self.getLinkPort()),
                        link.contact(),
                        config.id(),
                        cache,
                        MemberDisk.open(config.dataDir(), thread),
                        key -> wrap(link, key),
                        new Dismissal()));
        var metrics = new PrometheusRegistry();
        GaugeWithCallback.builder()
                .name("tallowpay_host_drained")
                .help("1 while the host of this name is drained.")
                .labelNames("name")
                .callback(out -> member.status
                        .view()
                        .getHostsList()
                        .forEach(host -> out.call(host.getDrained() ? 1 : 0, host.getName())))
                .register(metrics);
        new Health(
                        config.name(),
                        link.address(),
                        metrics,
                        certificates,
                        () -> member.status.ready(),
                        () -> member.facts(config.id()))
                .gauge(
                        "tallowpay_control_leader",
                        "1 if this member leads the control group.",
                        () -> member.status.leads())
                .serve(transport.port(), Health.adminAddress(config, self.getAdminPort()), Console.NONE);
        thread.start(Raft.TICK, member);
    }

    /** Only a founding needs the file. */
    private static ByteString wrap(LinkConfig link, ByteString tokenKey) {
        try {
            return WrappingKey.read(WrappingKey.beside(link.keyFile())).wrap(tokenKey);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void tick() {
        node.tick();
        host.tick();
    }

    @Override
    public void receive(Envelope envelope) throws IOException {
        if (envelope.hasPeer()) {
            host.heardControlGroup();
        }
        node.receive(envelope);
    }

    @Override
    public void flush() throws IOException {
        node.flush();
        status = new Status(node.member().ready(), node.member().leads(), cache.view());
    }

    private Map<String, Object> facts(int id) {
        Map<String, Object> facts = ViewFacts.of(status.view());
        facts.put("id", id);
        facts.put("role", status.leads() ? "leader" : "follower");
        return facts;
    }
}
