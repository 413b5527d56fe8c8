package dev.tallowpay.cluster.host;

import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.folder.Secrets;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.node.config.Tls;
import dev.tallowpay.node.control.LinkKeys;
import dev.tallowpay.node.tls.CertificateWatch;
import dev.tallowpay.node.tls.TlsContexts;
import dev.tallowpay.rpc.Console;
import dev.tallowpay.rpc.ConsoleClient;
import dev.tallowpay.rpc.ControlPort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The one port that a new host can know without a view. It is a link like any other, and gives this host's view, or its plan,
 * to whoever proves the link key.
 */
final class JoinPort {
    private static final String NAME = "host";
    private static final String QUESTION = "view";
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final Folder folder;
    private final @Nullable Tls tls;
    private final CertificateWatch certificates;
    private final ControlPort port;
    private volatile ClusterState offered;

    JoinPort(Folder folder, InetSocketAddress address) throws IOException {
        this.folder = folder;
        tls = Files.exists(folder.authority().certificate())
                ? new Tls(folder.authority().certificate(), folder.linkIdentity(), folder.linkIdentity())
                : null;
        certificates = new CertificateWatch(tls, false, InstantSource.system());
        offered = folder.view().orPlan().orElse(ClusterState.getDefaultInstance());
        port = new ControlPort(NAME, null, keys(offered), certificates.links());
        port.onCommand(words -> words.equals(List.of(QUESTION))
                ? CompletableFuture.completedFuture(offered.toByteArray())
                : Console.NONE.answer(words));
        port.listen(address);
    }

    /** The keys change first, so that a retired one never gets the view that has retired it. */
    void offer(ClusterState view) {
        certificates.renew();
        if (!view.equals(offered)) {
            port.holdKeys(keys(view));
            port.loop().execute(() -> offered = view);
        }
    }

    /** What another host offers. It has no spec if that host knows of no cluster. */
    ClusterState ask(InetSocketAddress other) throws IOException {
        var context = tls == null ? null : TlsContexts.console(tls.authority(), tls.link());
        try (ConsoleClient host = ConsoleClient.connect(NAME, other, keys(offered), context, PATIENCE)) {
            return ClusterState.parseFrom(host.ask(QUESTION));
        }
    }

    private List<byte[]> keys(ClusterState view) {
        return new LinkKeys(Secrets.read(folder, folder.linkSecret())).held(view);
    }
}
