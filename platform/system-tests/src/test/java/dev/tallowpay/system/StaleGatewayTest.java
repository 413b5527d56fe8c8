package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.start.Startup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class StaleGatewayTest extends CommandTest {
    @Test
    void aGatewayThatMissedTheMoveOfEveryPricingNodeFindsTheView() throws IOException {
        int port = freeBasePort();
        tallowpay("init", "--dir", dir.resolve("a"), "--topology", topology(port, "p: {address: 127.0.0.4"))
                .ok();
        List.of("g", "p", "q").forEach(host -> copy(dir.resolve("a"), dir.resolve(host)));
        upOnHosts("a", "g", "p");
        Cluster front = Cluster.open(dir.resolve("g"));
        Slot gateway = front.slot("gateway-0");
        front.kill(front.localDaemons());

        Path moved = topology(port, "q: {address: 127.0.0.5");
        tallowpay("apply", "--dir", dir.resolve("q"), "--host", "q", "--topology", moved)
                .ok();
        Cluster.open(dir.resolve("p")).killAll();
        new Startup(front).start(List.of(gateway));

        try (Bearer ann = new Bearer(front, "shopper:ann")) {
            assertThat(ann.statuses(List.of(gateway))).containsOnly(200);
        }
    }

    private Path topology(int port, String pricingHost) throws IOException {
        return Files.writeString(dir.resolve("t.yaml"), """
                {gateway: 1, pricing: 1, ledger: 1, store: 3, tls: false, base_port: %s, hosts: {
                  a: {address: 127.0.0.2, tiers: [ledger, store]}, g: {address: 127.0.0.3, tiers: [gateway]},
                  %s, tiers: [pricing]}}}
                """.formatted(port, pricingHost));
    }
}
