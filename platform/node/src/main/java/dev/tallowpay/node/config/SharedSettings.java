package dev.tallowpay.node.config;

import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.gateway.auth.Access;
import dev.tallowpay.gateway.auth.Issuer;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The settings of a topology that nodes take from the view, so that every host has the same.
 *
 * @param catchUp {@code paced} or {@code capacity}
 */
public record SharedSettings(Access access, String catchUp, Optional<TracingSettings> tracing) {
    private static final String LIMIT = "limit.";

    public static SharedSettings of(ClusterState view) {
        return of(view.getSpec().getNodeSettingsMap());
    }

    public static SharedSettings of(Map<String, String> keys) {
        UnaryOperator<String> get = key -> keys.getOrDefault(key, "");
        List<Issuer> issuers = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "issuer." + index)
                .takeWhile(keys::containsKey)
                .map(prefix -> new Issuer(
                        get.apply(prefix),
                        URI.create(get.apply(prefix + ".jwks")),
                        get.apply(prefix + ".audience"),
                        Issuer.Role.valueOf(get.apply(prefix + ".role")),
                        get.apply(prefix + ".namespace")))
                .toList();
        List<String> origins = Stream.of(get.apply("cors_origins").split(" ", -1))
                .filter(origin -> !origin.isEmpty())
                .toList();
        Map<String, Integer> limits = keys.keySet().stream()
                .filter(key -> key.startsWith(LIMIT))
                .collect(
                        Collectors.toMap(key -> key.substring(LIMIT.length()), key -> Integer.valueOf(get.apply(key))));
        return new SharedSettings(
                new Access(issuers, origins, limits, get.apply("offers").equals("required")),
                keys.getOrDefault("catch_up", "paced"),
                Optional.ofNullable(keys.get("tracing"))
                        .map(endpoint -> new TracingSettings(
                                URI.create(endpoint), Double.parseDouble(get.apply("tracing.sample")))));
    }

    /** For a spec's {@code node_settings}. */
    public Map<String, String> toMap() {
        Map<String, String> keys = new TreeMap<>();
        keys.put("catch_up", catchUp);
        tracing.ifPresent(on -> {
            keys.put("tracing", on.endpoint().toString());
            keys.put("tracing.sample", Double.toString(on.sample()));
        });
        keys.put("cors_origins", String.join(" ", access.corsOrigins()));
        access.limits().forEach((subject, limit) -> keys.put(LIMIT + subject, limit.toString()));
        if (access.requiresOffers()) {
            keys.put("offers", "required");
        }
        for (int index = 0; index < access.issuers().size(); index++) {
            Issuer issuer = access.issuers().get(index);
            String prefix = "issuer." + index;
            keys.put(prefix, issuer.issuer());
            keys.put(prefix + ".jwks", issuer.jwksUrl().toString());
            keys.put(prefix + ".audience", issuer.audience());
            keys.put(prefix + ".role", issuer.role().name());
            keys.put(prefix + ".namespace", issuer.accountNamespace());
        }
        return keys;
    }
}
