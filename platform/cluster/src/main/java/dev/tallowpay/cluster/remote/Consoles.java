package dev.tallowpay.cluster.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.folder.Secrets;
import dev.tallowpay.cluster.layout.ControlDaemon;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.node.control.AgentProcess;
import dev.tallowpay.node.control.LinkKeys;
import dev.tallowpay.node.tls.TlsContexts;
import dev.tallowpay.rpc.ConsoleClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Gatherers;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The way to the console of any node on any host, with the folder's link keys and certificate. */
public final class Consoles {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int AT_ONCE = 64;

    private final List<byte[]> keys;
    private final @Nullable SSLContext tls;

    public Consoles(Cluster cluster) {
        Folder folder = new Folder(cluster.dir());
        keys = new LinkKeys(Secrets.read(folder, folder.linkSecret())).held(cluster.view());
        try {
            tls = cluster.topology().tls()
                    ? TlsContexts.console(folder.authority().certificate(), folder.linkIdentity())
                    : null;
        } catch (IOException | IllegalArgumentException e) {
            throw new InputException("cannot use the certificates of " + folder.dir() + ": " + e.getMessage());
        }
    }

    public ConsoleClient connect(Daemon daemon, Duration patience) throws IOException {
        var address = new InetSocketAddress(daemon.host().address(), daemon.linkPort());
        String name = daemon.name().equals(ControlDaemon.AGENT)
                ? AgentProcess.name(daemon.host().name())
                : daemon.name();
        return ConsoleClient.connect(name, address, keys, tls, patience);
    }

    /** The host need not be one of the cluster's any more. */
    ConsoleClient connectToAgent(Host host, Duration patience) throws IOException {
        return ConsoleClient.connect(
                AgentProcess.name(host.getName()),
                new InetSocketAddress(host.getAddress(), host.getPort()),
                keys,
                tls,
                patience);
    }

    /** One command whose answer is JSON. */
    public JsonNode ask(Daemon daemon, Duration patience, String... words) throws IOException {
        try (ConsoleClient console = connect(daemon, patience)) {
            return JSON.readTree(console.ask(words));
        }
    }

    /** The answers of those that gave one. */
    public <T extends Daemon> Map<T, JsonNode> askAll(Collection<T> daemons, Duration patience, String... words) {
        Map<T, JsonNode> answers = new ConcurrentHashMap<>();
        each(daemons, daemon -> {
            try {
                answers.put(daemon, ask(daemon, patience, words));
            } catch (IOException silent) {
                // It has no entry.
            }
            return daemon;
        });
        return answers;
    }

    /** Maps many at once, in order. */
    public static <T, R> List<R> each(Collection<T> items, Function<T, R> question) {
        return items.stream().gather(Gatherers.mapConcurrent(AT_ONCE, question)).toList();
    }
}
