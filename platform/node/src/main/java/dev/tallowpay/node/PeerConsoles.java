package dev.tallowpay.node;

import dev.tallowpay.rpc.ConsoleClient;
import dev.tallowpay.rpc.Peer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** A node's way to the consoles of others. It blocks, so it is not for the loop. */
final class PeerConsoles {
    private final Peer self;
    private final Supplier<List<byte[]>> linkKeys;
    private final NodeConfig.@Nullable Tls tls;
    private @Nullable SSLContext context;

    PeerConsoles(Peer self, Supplier<List<byte[]>> linkKeys, NodeConfig.@Nullable Tls tls) {
        this.self = self;
        this.linkKeys = linkKeys;
        this.tls = tls;
    }

    byte[] ask(Peer node, Duration patience, String... words) throws IOException {
        try (ConsoleClient console =
                ConsoleClient.connect(self.sourceFor(node.address()), node, linkKeys.get(), context(), patience)) {
            return console.ask(words);
        }
    }

    /** Most nodes never need it. */
    private synchronized @Nullable SSLContext context() {
        if (context == null && tls != null) {
            try {
                context = TlsContexts.console(tls.authority(), tls.link());
            } catch (SSLException e) {
                throw new UncheckedIOException(e);
            }
        }
        return context;
    }
}
