package dev.tallowpay.cluster.change;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Founded;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.control.wire.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LimitsTest {
    @TempDir
    Path dir;

    /** A gateway of an earlier release would go on taking checkouts without an offer. */
    @Test
    void offersCanBeRequiredOnlyOnceFormat7IsInForce() throws IOException {
        Topology optional = withOffers("optional");
        Topology required = withOffers("required");
        Cluster cluster = Founded.from(Setup.init(dir.resolve("prod"), optional));

        assertThatThrownBy(() -> Limits.checkRunning(cluster, required, inFormat(cluster, 6)))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("a release without offers");
        assertThatCode(() -> Limits.checkRunning(cluster, required, inFormat(cluster, 7)))
                .doesNotThrowAnyException();
        assertThatCode(() -> Limits.checkRunning(cluster, optional, inFormat(cluster, 6)))
                .doesNotThrowAnyException();
    }

    private Topology withOffers(String rule) throws IOException {
        String text = "{gateway: 1, pricing: 1, ledger: 1, store: 3, base_port: 1100, offers: %s}".formatted(rule);
        return Topology.load(
                Files.writeString(dir.resolve(rule + ".yaml"), text).toString());
    }

    private static Response inFormat(Cluster cluster, int format) {
        return Response.newBuilder()
                .setState(cluster.view().toBuilder().setFormat(format))
                .build();
    }
}
