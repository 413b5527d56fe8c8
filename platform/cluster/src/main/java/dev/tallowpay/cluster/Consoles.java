package dev.tallowpay.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallowpay.node.TlsContexts;
import dev.tallowpay.rpc.ConsoleClient;
import dev.tallowpay.rpc.Peer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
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
        keys = Secrets.accepted(folder.linkSecret());
        try {
            tls = cluster.topology().tls()
                    ? TlsContexts.console(folder.authority().certificate(), folder.linkIdentity())
                    : null;
        } catch (IOException | IllegalArgumentException e) {
            throw new InputException("cannot use the certificates of " + folder.dir() + ": " + e.getMessage());
        }
    }

    public ConsoleClient connect(Slot slot, Duration patience) throws IOException {
        var address = new InetSocketAddress(slot.host().address(), slot.linkPort());
        return ConsoleClient.connect(new Peer(slot.tier(), slot.index(), address), keys, tls, patience);
    }

    /** One command whose answer is JSON. */
    public JsonNode ask(Slot slot, Duration patience, String... words) throws IOException {
        try (ConsoleClient console = connect(slot, patience)) {
            return JSON.readTree(console.ask(words));
        }
    }

    /** Maps many at once, in order. */
    public static <T, R> List<R> each(Collection<T> items, Function<T, R> question) {
        return items.stream().gather(Gatherers.mapConcurrent(AT_ONCE, question)).toList();
    }
}
