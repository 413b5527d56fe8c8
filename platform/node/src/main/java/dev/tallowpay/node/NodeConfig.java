package dev.tallowpay.node;

import dev.tallowpay.gateway.auth.Access;
import dev.tallowpay.gateway.auth.Issuer;
import dev.tallowpay.node.map.MapText;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Properties;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that one node starts from. The cluster tool writes it from the topology; people do not edit it.
 *
 * @param publicAdmin whether the admin port listens on the node's own address in place of loopback
 * @param dataDir where a store node keeps its data
 */
public record NodeConfig(
        Posting posting,
        Path maps,
        boolean publicAdmin,
        Path dataDir,
        long clusterId,
        Path linkSecret,
        Path tokenKey,
        Path salt,
        double retryShare,
        Duration turnPause,
        long openingCredit,
        Access access,
        @Nullable Tls tls) {

    /** Links present {@code link} and accept only certificates from {@code authority}; gateways present {@code gateway}. */
    public record Tls(Path authority, KeyFiles link, KeyFiles gateway) {}

    public String name() {
        return posting.name();
    }

    public Tier tier() {
        return posting.tier();
    }

    public String format() {
        Properties keys = new Properties();
        keys.setProperty("node", MapText.format(posting));
        keys.setProperty("maps", maps.toString());
        keys.setProperty("admin.public", Boolean.toString(publicAdmin));
        keys.setProperty("data", dataDir.toString());
        keys.setProperty("cluster.id", Long.toString(clusterId));
        keys.setProperty("link.secret", linkSecret.toString());
        keys.setProperty("token.key", tokenKey.toString());
        keys.setProperty("salt", salt.toString());
        keys.setProperty("retry.share", Double.toString(retryShare));
        keys.setProperty("turn.pause.nanos", Long.toString(turnPause.toNanos()));
        keys.setProperty("opening.credit", Long.toString(openingCredit));
        keys.setProperty("cors.origins", String.join(" ", access.corsOrigins()));
        for (int index = 0; index < access.issuers().size(); index++) {
            Issuer issuer = access.issuers().get(index);
            String prefix = "issuer." + index;
            keys.setProperty(prefix, issuer.issuer());
            keys.setProperty(prefix + ".jwks", issuer.jwksUrl().toString());
            keys.setProperty(prefix + ".audience", issuer.audience());
            keys.setProperty(prefix + ".role", issuer.role().name());
            keys.setProperty(prefix + ".namespace", issuer.accountNamespace());
        }
        if (tls != null) {
            keys.setProperty("tls.authority", tls.authority().toString());
            keys.setProperty("tls.link.certificate", tls.link().certificate().toString());
            keys.setProperty("tls.link.key", tls.link().key().toString());
            keys.setProperty(
                    "tls.gateway.certificate", tls.gateway().certificate().toString());
            keys.setProperty("tls.gateway.key", tls.gateway().key().toString());
        }
        StringWriter text = new StringWriter();
        try {
            keys.store(text, "Written at every start");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }

    public static NodeConfig read(Path file) throws IOException {
        Properties keys = new Properties();
        try (Reader text = Files.newBufferedReader(file)) {
            keys.load(text);
        }
        return new NodeConfig(
                MapText.posting(get(keys, "node")),
                Path.of(get(keys, "maps")),
                Boolean.parseBoolean(get(keys, "admin.public")),
                Path.of(get(keys, "data")),
                Long.parseLong(get(keys, "cluster.id")),
                Path.of(get(keys, "link.secret")),
                Path.of(get(keys, "token.key")),
                Path.of(get(keys, "salt")),
                Double.parseDouble(get(keys, "retry.share")),
                Duration.ofNanos(Long.parseLong(get(keys, "turn.pause.nanos"))),
                Long.parseLong(get(keys, "opening.credit")),
                access(keys),
                keys.containsKey("tls.authority")
                        ? new Tls(
                                Path.of(get(keys, "tls.authority")),
                                keyFiles(keys, "tls.link"),
                                keyFiles(keys, "tls.gateway"))
                        : null);
    }

    private static Access access(Properties keys) {
        return new Access(
                IntStream.iterate(0, index -> index + 1)
                        .mapToObj(index -> "issuer." + index)
                        .takeWhile(keys::containsKey)
                        .map(prefix -> new Issuer(
                                get(keys, prefix),
                                URI.create(get(keys, prefix + ".jwks")),
                                get(keys, prefix + ".audience"),
                                Issuer.Role.valueOf(get(keys, prefix + ".role")),
                                get(keys, prefix + ".namespace")))
                        .toList(),
                Stream.of(keys.getProperty("cors.origins", "").split(" ", -1))
                        .filter(origin -> !origin.isEmpty())
                        .toList());
    }

    private static KeyFiles keyFiles(Properties keys, String prefix) {
        return new KeyFiles(Path.of(get(keys, prefix + ".certificate")), Path.of(get(keys, prefix + ".key")));
    }

    private static String get(Properties keys, String key) {
        return Objects.requireNonNull(keys.getProperty(key), () -> "the configuration lacks " + key);
    }
}
