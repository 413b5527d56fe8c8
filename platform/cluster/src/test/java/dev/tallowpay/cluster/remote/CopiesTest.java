package dev.tallowpay.cluster.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Founded;
import dev.tallowpay.cluster.launch.Launching;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.files.Folders;
import dev.tallowpay.node.admin.FolderMark;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that answers, but whose process is not to be seen in the folder. */
class CopiesTest {
    @TempDir
    Path dir;

    @Test
    void aNodeInAnotherContainerIsTheFoldersOwnAndNotItsCopys() throws IOException {
        Cluster cluster = Founded.from(Setup.init(dir.resolve("d"), Topology.load("tiny")));
        Slot running = cluster.slot("store-0");

        Folders.copy(cluster.dir(), dir.resolve("copy"));
        Cluster copy = Cluster.open(dir.resolve("copy"));
        HttpServer node = answerAs(running, cluster.dir());
        try {
            assertThat(Copies.standIn(cluster)).isFalse();
            assertThat(Copies.filled(cluster.folder(), cluster.localDaemons())).containsExactly(running);
            assertThatThrownBy(() -> new Launching(cluster).launch(running::equals))
                    .hasMessageContaining("store-0 is running already");

            assertThat(Copies.standIn(copy)).isTrue();
            assertThatThrownBy(() -> Copies.refuse(copy)).hasMessageContaining("copy of a running cluster");
        } finally {
            node.stop(0);
        }
    }

    private static HttpServer answerAs(Slot slot, Path folder) throws IOException {
        byte[] status = "{\"pid\": 1, \"folder\": \"%s\"}"
                .formatted(FolderMark.of(folder))
                .getBytes(UTF_8);
        HttpServer server = HttpServer.create(
                new InetSocketAddress(slot.adminUrl().getHost(), slot.adminUrl().getPort()), 0);
        server.createContext("/status", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, status.length);
                exchange.getResponseBody().write(status);
            }
        });
        server.start();
        return server;
    }
}
