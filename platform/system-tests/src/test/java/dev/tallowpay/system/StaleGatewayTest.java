package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Slot;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StaleGatewayTest extends CommandTest {
    @Test
    void aGatewayThatMissedTheMoveOfEveryPricingNodeFindsTheMap() throws IOException {
        int port = freeBasePort();
        tallowpay("init", "--dir", dir.resolve("a"), "--topology", topology(port, "p: {address: 127.0.0.4"))
                .ok();
        List.of("g", "p", "q").forEach(host -> copy(dir.resolve("a"), dir.resolve(host)));
        upOnHosts("a", "g", "p");
        Cluster front = Cluster.open(dir.resolve("g"));
        Slot gateway = front.slot("gateway-0");
        front.kill(List.of(gateway));

        Path moved = topology(port, "q: {address: 127.0.0.5");
        together(Stream.of("a", "p", "q")
                .map(host -> List.of("apply", "--dir", dir.resolve(host), "--host", host, "--topology", moved))
                .toArray(List<?>[]::new));
        Cluster left = Cluster.open(dir.resolve("p"));
        left.kill(left.localSlots());
        front.start(List.of(gateway));

        HttpRequest read = HttpRequest.newBuilder(gateway.url().resolve("/v1/account"))
                .header("Authorization", "Bearer " + front.token("shopper:ann", Duration.ofHours(1)))
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            Eventually.until(
                    "the gateway to serve",
                    () -> http.sendAsync(read, BodyHandlers.discarding())
                            .handle((answer, _) -> answer != null && answer.statusCode() == 200)
                            .join());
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
