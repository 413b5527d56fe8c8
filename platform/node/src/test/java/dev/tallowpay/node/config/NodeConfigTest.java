package dev.tallowpay.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.control.node.Contact;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Endpoint;
import dev.tallowpay.gateway.auth.Access;
import dev.tallowpay.gateway.auth.Issuer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeConfigTest {
    @Test
    void aConfigurationIsReadAsItWasWritten(@TempDir Path dir) throws IOException {
        var files = new KeyFiles(Path.of("tls/a b.pem"), Path.of("tls/a=b.key"));
        var contact = new Contact(
                List.of(Endpoint.newBuilder().setAddress("::1").setPort(7).build()), Map.of("b", "b.example"));
        var link = new LinkConfig("::1", Path.of("link.key"), contact, new Tls(Path.of("ca.pem"), files, files));
        var config = new NodeConfig(
                4,
                "store-0",
                "a",
                Path.of("view"),
                Path.of("store-0"),
                link,
                true,
                0.1,
                Duration.ofNanos(500),
                Duration.ofMillis(10),
                Optional.of(new PendingEdit(7, SharedSettings.of(Map.of("cors_origins", "https://a.example")))));

        assertThat(NodeConfig.read(Files.writeString(dir.resolve("node"), config.format())))
                .isEqualTo(config);
    }

    @Test
    void issuersAndOriginsPassThroughAView() {
        var issuer = new Issuer(
                "https://login.example",
                URI.create("https://login.example/keys"),
                "our shop",
                Issuer.Role.SHOPPER,
                "people");
        var settings = new SharedSettings(
                new Access(List.of(issuer), List.of("https://a.example", "https://b.example")),
                "capacity",
                Optional.of(new TracingSettings(URI.create("http://collector.example:4318"), 0.25)));
        ClusterState.Builder view = ClusterState.newBuilder();
        view.getSpecBuilder().putAllNodeSettings(settings.toMap());

        assertThat(SharedSettings.of(view.build())).isEqualTo(settings);
    }
}
