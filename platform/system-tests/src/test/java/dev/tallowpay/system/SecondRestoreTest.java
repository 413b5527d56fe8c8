package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;

import dev.tallowpay.cluster.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** As in containers, where a restore is made beside the cluster that it is to replace, and with the same link key. */
class SecondRestoreTest extends CommandTest {
    @Test
    void aHostThatRunsARestoreIsNotRestoredIntoItAgain() throws IOException {
        Path original = dir.resolve("original");
        Path first = dir.resolve("first");
        Path second = dir.resolve("second");
        Path backup = dir.resolve("backup");
        Path topology = Files.writeString(
                dir.resolve("t.yaml"), """
                {gateway: 1, pricing: 1, ledger: 1, store: 3, base_port: %s, archive: '%s', hosts: {
                  app: {address: 127.0.0.2, tiers: [gateway, pricing, ledger]}, db: {address: 127.0.0.3, tiers: [store]}}}
                """.formatted(freeBasePort(), Files.createDirectory(dir.resolve("archive"))));
        tallowpay("init", "--dir", original, "--topology", topology).ok();
        copy(original, first);
        copy(original, second);
        try (TestCluster _ = TestCluster.up(Cluster.open(original))) {
            tallowpay("backup", "--dir", original, "--out", backup).ok();
            tallowpay("restore", "--from", backup, "--dir", first, "--host", "db")
                    .ok();
        }
        // This folder then plays both hosts.
        Files.delete(first.resolve("run/host"));

        try (TestCluster _ = TestCluster.up(Cluster.open(first))) {
            assertRefused("another 'name'", "restore", "--from", backup, "--dir", second, "--host", "db");
        }
    }
}
