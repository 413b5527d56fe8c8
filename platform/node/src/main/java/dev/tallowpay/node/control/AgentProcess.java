package dev.tallowpay.node.control;

import dev.tallowpay.control.node.HostAgent;
import dev.tallowpay.control.node.Launcher;
import dev.tallowpay.control.node.ViewCache;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Envelope;
import dev.tallowpay.node.admin.Health;
import dev.tallowpay.node.admin.JsonLine;
import dev.tallowpay.node.config.LinkConfig;
import dev.tallowpay.node.tls.CertificateWatch;
import dev.tallowpay.rpc.Console;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A host's {@link HostAgent} on real sockets. Its console takes {@code status}, {@code start ID...} and {@code hold ID...}. */
public final class AgentProcess implements AutoCloseable {
    private static final Duration TICK = Duration.ofMillis(100);

    private final ControlThread thread;
    private final HostAgent agent;
    private final InetSocketAddress adminAddress;
    private volatile ClusterState view = ClusterState.getDefaultInstance();
    private volatile String refusal = "";

    private AgentProcess(
            String host,
            int port,
            InetSocketAddress admin,
            LinkConfig link,
            ViewFolder views,
            Launcher launcher,
            Consumer<ClusterState> onView)
            throws IOException {
        var certificates = new CertificateWatch(link.tls(), false, InstantSource.system());
        LinkTransport transport = LinkTransport.listening(
                name(host), link, port, new ViewCache(views.host(host)).view(), certificates.links());
        try {
            // Read again, now that the port shows that no earlier agent still writes it.
            ViewCache cache = new ViewCache(views.host(host));
            thread = new ControlThread(transport, cache);
            agent = new HostAgent(transport.environment(link.address(), port), link.contact(), host, cache, launcher);
            var health = new Health(
                    name(host),
                    link.address(),
                    new PrometheusRegistry(),
                    certificates,
                    () -> refusal.isEmpty(),
                    this::facts);
            adminAddress = health.serve(transport.port(), admin, this::answer);
            run(cache, onView);
        } catch (IOException e) {
            transport.port().close();
            throw e;
        }
    }

    /** The launcher and the listener are called on the agent's thread. The listener gets each view that has an identity. */
    public static AgentProcess start(
            String host,
            int port,
            InetSocketAddress admin,
            LinkConfig link,
            ViewFolder views,
            Launcher launcher,
            Consumer<ClusterState> onView)
            throws IOException {
        return new AgentProcess(host, port, admin, link, views, launcher, onView);
    }

    public static String name(String host) {
        return "agent-" + host;
    }

    public InetSocketAddress adminAddress() {
        return adminAddress;
    }

    /** As from its console. From any thread. */
    public CompletableFuture<byte[]> answer(List<String> words) {
        return switch (words.getFirst()) {
            case "start" -> forEachNode(words, agent::start);
            case "hold" -> forEachNode(words, agent::hold);
            default -> Console.NONE.answer(words);
        };
    }

    private CompletableFuture<byte[]> forEachNode(List<String> words, Consumer<Integer> order) {
        List<Integer> nodes = words.stream().skip(1).map(Integer::valueOf).toList();
        return CompletableFuture.runAsync(() -> nodes.forEach(order), thread).thenApply(_ -> JsonLine.of(Map.of()));
    }

    private void run(ViewCache cache, Consumer<ClusterState> onView) {
        thread.start(TICK, new ControlThread.Part() {
            @Override
            public void tick() {
                agent.tick();
            }

            @Override
            public void receive(Envelope envelope) {
                agent.receive(envelope);
            }

            @Override
            public void flush() {
                refusal = agent.refusal();
                if (!cache.view().equals(view)) {
                    onView.accept(cache.view());
                    view = cache.view();
                }
            }
        });
    }

    private Map<String, Object> facts() {
        Map<String, Object> facts = ViewFacts.of(view);
        if (!refusal.isEmpty()) {
            facts.put("refused", refusal);
        }
        return facts;
    }

    @Override
    public void close() {
        thread.close();
    }
}
