package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Slot;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RotationTest extends CommandTest {
    @Test
    void bothKeysRotateUnderLoadWithNoTokenRefusedAndNoLinkClosed() throws IOException {
        Path d = dir.resolve("d");
        try (TestCluster cluster = TestCluster.up(d, "small");
                Shoppers shoppers = new Shoppers(cluster)) {
            Cluster control = cluster.control();
            String oldToken = control.token("shopper:ann", Duration.ofHours(1));
            String oldLinkKey = Files.readString(d.resolve("link.key"));
            shoppers.awaitMore(50);

            together(List.of("rotate", "--dir", d, "token"), List.of("rotate", "--dir", d, "link"));
            assertThat(statuses(control, oldToken)).containsOnly("200");
            assertRefused("--retire first", "rotate", "--dir", d, "link");
            shoppers.awaitMore(50);
            together(
                    List.of("rotate", "--dir", d, "token", "--retire"),
                    List.of("rotate", "--dir", d, "link", "--retire"));
            assertThat(statuses(control, oldToken)).containsOnly("401");
            assertThat(d.resolve("link.key")).content().isNotEqualTo(oldLinkKey);
            shoppers.awaitMore(50);

            // Nodes that have only ever known the new keys fit in.
            control.stop(Stream.of("gateway-1", "pricing-0", "store-0")
                    .map(control::slot)
                    .toList());
            control.up();
            shoppers.awaitMore(50);
            assertThat(Shell.run("grep", "-r", "closing the link", d.resolve("logs"))
                            .out())
                    .isEmpty();
        }
    }

    @Test
    void aNewKeyWaitsUntilEveryHostHasIt() throws IOException {
        initThreeHosts(1);
        upOnHosts("a", "b", "c");
        Path a = dir.resolve("a");
        try (TestCluster cluster = TestCluster.up(Cluster.open(a));
                Shoppers shoppers = new Shoppers(cluster)) {
            byte[] old = cluster.control().tokenKey();

            Shell.Result early = tallowpay("rotate", "--dir", a, "token");
            assertThat(early.err())
                    .contains("[gateway-1, ", "store-2] have not confirmed", "token.key.next to every other host");
            assertThat(early.exitCode()).isEqualTo(1);
            assertThat(cluster.control().tokenKey()).isEqualTo(old);

            copy(a.resolve("token.key.next"), dir.resolve("b/token.key.next"));
            copy(a.resolve("token.key.next"), dir.resolve("c/token.key.next"));
            tallowpay("rotate", "--dir", a, "token").ok();
            assertThat(cluster.control().tokenKey()).isNotEqualTo(old);
            shoppers.awaitMore(50);
            tallowpay("rotate", "--dir", dir.resolve("b"), "token").ok();
            assertThat(dir.resolve("b/token.key")).hasSameBinaryContentAs(a.resolve("token.key"));
        }
    }

    private static List<String> statuses(Cluster cluster, String token) {
        Shell.require("curl");
        return cluster.slots(Tier.GATEWAY).stream()
                .map(Slot::url)
                .map(url -> Shell.run(
                                "curl",
                                "-s",
                                "--noproxy",
                                "*",
                                "--retry",
                                "10",
                                "-o",
                                "/dev/null",
                                "-w",
                                "%{http_code}",
                                "--oauth2-bearer",
                                token,
                                url + "/v1/account")
                        .ok())
                .toList();
    }
}
