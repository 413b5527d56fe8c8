package dev.tallowpay.cluster.topology;

import dev.tallowpay.cluster.yaml.YamlMap;
import dev.tallowpay.cluster.yaml.YamlValue;
import dev.tallowpay.gateway.auth.Access;
import dev.tallowpay.gateway.auth.Issuer;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Reads and checks a topology's {@code issuers}, {@code cors_origins}, {@code limits} and {@code offers}. */
final class AccessReader {
    /** They must fit into the control group's copy of the topology. */
    private static final int MOST_LIMITS = 500;

    private static final int HIGHEST_LIMIT = 10_000_000;

    private enum Offers {
        OPTIONAL,
        REQUIRED
    }

    private AccessReader() {}

    static Access read(YamlMap root) {
        return new Access(
                root.optional("issuers").map(AccessReader::issuers).orElse(List.of()),
                root.optional("cors_origins").map(YamlValue::asList).orElse(List.of()).stream()
                        .map(AccessReader::origin)
                        .toList(),
                root.optional("limits").map(AccessReader::limits).orElse(Map.of()),
                root.optional("offers").map(value -> value.asEnum(Offers.class)).orElse(Offers.OPTIONAL)
                        == Offers.REQUIRED);
    }

    private static Map<String, Integer> limits(YamlValue value) {
        Map<String, Integer> limits = new HashMap<>();
        value.asEntries().forEach((subject, limit) -> {
            Access.faultOf(subject).ifPresent(fault -> {
                throw limit.error(fault);
            });
            limits.put(subject, limit.asInt(0, HIGHEST_LIMIT));
        });
        if (limits.size() > MOST_LIMITS) {
            throw value.error("can name " + MOST_LIMITS + " callers at most");
        }
        return Map.copyOf(limits);
    }

    private static List<Issuer> issuers(YamlValue value) {
        List<Issuer> issuers = new ArrayList<>();
        for (YamlValue item : value.asList()) {
            Issuer next = issuer(item.asMap("issuer", "jwks_url", "audience", "role", "account_namespace"));
            if (issuers.stream()
                    .anyMatch(other -> other.issuer().equals(next.issuer())
                            && other.audience().equals(next.audience()))) {
                throw item.error("this issuer and audience are listed twice; each role needs an audience of its own");
            }
            issuers.add(next);
        }
        return List.copyOf(issuers);
    }

    private static Issuer issuer(YamlMap keys) {
        String issuer = line(keys.required("issuer"));
        return new Issuer(
                issuer,
                webUrl(keys.required("jwks_url"), "a URL such as https://login.example/jwks.json"),
                line(keys.required("audience")),
                keys.required("role").asEnum(Issuer.Role.class),
                keys.optional("account_namespace").map(AccessReader::line).orElse(issuer));
    }

    private static String line(YamlValue value) {
        String text = value.asString();
        if (!text.equals(text.strip()) || text.chars().anyMatch(Character::isISOControl)) {
            throw value.error("cannot have control characters, or white space at its ends");
        }
        return text;
    }

    /** Browsers send one spelling, so any other would never match. */
    private static String origin(YamlValue value) {
        URI url = webUrl(value, "an origin such as https://shop.example, with no wildcard");
        boolean usualPort =
                url.getPort() < 0 || url.getPort() == (url.getScheme().equals("https") ? 443 : 80);
        String origin = url.getScheme() + "://" + url.getHost().toLowerCase(Locale.ROOT)
                + (usualPort ? "" : ":" + url.getPort());
        if (!origin.equals(value.asString())) {
            throw value.error("write it as browsers send it: '" + origin + "'");
        }
        return origin;
    }

    private static URI webUrl(YamlValue value, String expected) {
        URI url = value.asHttpUrl(expected);
        if (url.getScheme().equals("http") && !Host.isLoopback(url.getHost())) {
            throw value.error("plain http is only for loopback; use https in '" + url + "'");
        }
        return url;
    }
}
