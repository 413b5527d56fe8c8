package dev.tallowpay.cluster.cut;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Slot;
import dev.tallowpay.cluster.Topology;
import dev.tallowpay.files.RotatingKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyNewsTest {
    private static final String OLD = "o".repeat(32);

    @TempDir
    Path dir;

    @Test
    void aBackupThatWaitsForASilentHostKeepsWordOfARetirement()
            throws IOException, InterruptedException, ExecutionException {
        Cluster cluster = onStoreHost();
        Slot gateway = cluster.slot("gateway-0");
        try (ServerSocket silent = new ServerSocket()) {
            silent.bind(new InetSocketAddress(gateway.host().address(), gateway.linkPort()));
            silent.setSoTimeout(60_000);
            Path previous = Files.writeString(cluster.dir().resolve("token.key.previous"), OLD);
            KeyNews retirement = new KeyNews(cluster);
            var backup = new FutureTask<>(() -> KeyNews.enclose(cluster, dir.resolve("backup")));
            Thread.ofVirtual().start(backup);

            try (Socket _ = silent.accept()) {
                Files.delete(previous);
                retirement.spread();
            }
            backup.get();

            assertThat(NoteBoard.ofUser(cluster.id()).notes())
                    .singleElement()
                    .satisfies(note ->
                            assertThat(note.retired()).containsExactly(RotatingKey.fingerprint(OLD.getBytes(UTF_8))));
        }
    }

    private Cluster onStoreHost() throws IOException {
        Path file = Files.writeString(dir.resolve("t.yaml"), """
                {gateway: 1, pricing: 1, ledger: 1, store: 3, hosts: {
                  app: {address: 127.0.0.3, tiers: [gateway, pricing, ledger]}, db: {address: 127.0.0.2, tiers: [store]}}}
                """);
        return Cluster.init(dir.resolve("d"), Topology.load(file.toString())).onHost("db");
    }
}
