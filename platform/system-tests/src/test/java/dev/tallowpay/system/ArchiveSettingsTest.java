package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.archive.FakeBucket;
import dev.tallowpay.cluster.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchiveSettingsTest extends CommandTest {
    private static final List<String> WITH_KEYS =
            List.of("env", "AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=secret");
    private static final List<String> WITHOUT_KEYS =
            List.of("env", "-u", "AWS_ACCESS_KEY_ID", "-u", "AWS_SECRET_ACCESS_KEY");

    @Test
    void aNewClusterOnOtherMachinesMustChooseAnArchiveOrNone() throws IOException {
        Path d = dir.resolve("d");
        String hosts = "base_port: 20000\ntls: false\nhosts: {a: 203.0.113.1}\n";

        assertRefused(
                "t.yaml:8: hosts: 203.0.113.1 is not this machine", "init", "--dir", d, "--topology", with(hosts));
        assertThat(Cluster.exists(d)).isFalse();

        tallowpay("init", "--dir", d, "--topology", with(hosts + "archive: none\n"))
                .ok();
        assertThat(Cluster.open(d).topology().archive()).isEmpty();
        tallowpay("init", "--dir", d, "--renew").ok();
    }

    @Test
    void settingsThatTheNodesCannotUseAreRefusedWithTheirLine() throws IOException {
        Path d = dir.resolve("d");
        try (FakeBucket bucket = new FakeBucket(dir)) {
            String archive = "archive: {url: 's3://bucket', endpoint: '%s'%s}\n";
            String endpoint = bucket.location().endpoint();
            Path keys = Path.of(String.valueOf(bucket.location().credentialsFile()));
            String keyless = archive.formatted(endpoint, "");
            String keyed = archive.formatted(endpoint, ", credentials_file: " + keys);

            assertRefusedAtItsLine("port", WITH_KEYS, "init", archive.formatted("http://127.0.0.1:99999", ""));
            assertRefusedAtItsLine(
                    "cannot read credentials",
                    WITH_KEYS,
                    "init",
                    archive.formatted(endpoint, ", credentials_file: " + dir.resolve("missing")));
            assertRefusedAtItsLine("no credentials", WITHOUT_KEYS, "up", keyless);
            assertThat(Cluster.exists(d)).isFalse();

            run(WITHOUT_KEYS, "up", "").ok();
            assertRefusedAtItsLine("store-0 on host local cannot use it", WITH_KEYS, "apply", keyless);
            assertThat(Cluster.open(d).topology().archive()).isEmpty();

            run(WITHOUT_KEYS, "apply", keyed).ok();
            Eventually.until(
                    "the backup to begin",
                    () -> bucket.objects.keySet().stream().anyMatch(key -> key.contains("/log/")));

            // An archive that the cluster has is no obstacle, however broken.
            Files.delete(keys);
            run(WITHOUT_KEYS, "up", keyed).ok();
        }
    }

    private void assertRefusedAtItsLine(String cause, List<String> environment, String command, String archive)
            throws IOException {
        Shell.Result result = run(environment, command, archive);
        assertThat(result.err()).contains("t.yaml:6: archive: ", cause);
        assertThat(result.exitCode()).isEqualTo(2);
    }

    private Shell.Result run(List<String> environment, String command, String more) throws IOException {
        return Shell.run(Stream.concat(
                        environment.stream(),
                        Stream.<Object>of(
                                Shell.ROOT.resolve("tallowpay"),
                                command,
                                "--dir",
                                dir.resolve("d"),
                                "--topology",
                                with(more)))
                .toArray());
    }

    private Path with(String more) throws IOException {
        return Files.writeString(
                dir.resolve("t.yaml"), "gateway: 1\npricing: 1\nledger: 1\nstore: 3\nstandbys: never\n" + more);
    }
}
