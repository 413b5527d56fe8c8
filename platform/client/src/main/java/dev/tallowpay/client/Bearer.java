package dev.tallowpay.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Base64;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** The claims by which a gateway finds a token's account. They are only read: verifying them is the gateway's job. */
record Bearer(String subject, String issuer, Set<String> audiences) {
    /** Empty if the token is no JWT with a subject. */
    static Optional<Bearer> of(String token) {
        String[] parts = token.strip().split("\\.", -1);
        if (parts.length != 3) {
            return Optional.empty();
        }
        return decode(parts[0])
                .flatMap(header -> decode(parts[1])
                        .filter(claims -> claims.path("sub").isTextual())
                        .map(claims -> of(header, claims)));
    }

    private static Bearer of(JsonNode header, JsonNode claims) {
        String subject = claims.path("sub").asText();
        boolean clustersOwn = header.path("alg").asText().equals("HS256");
        if (clustersOwn) {
            return new Bearer(subject, "", Set.of());
        }
        JsonNode audience = claims.path("aud");
        Set<String> audiences = new HashSet<>();
        if (audience.isArray()) {
            audience.forEach(each -> audiences.add(each.asText()));
        } else {
            audiences.add(audience.asText());
        }
        return new Bearer(subject, claims.path("iss").asText(), audiences);
    }

    /** A valid token has exactly one audience that gives a role. So it is the same one if either list holds the other. */
    boolean sameAccountAs(Bearer other) {
        return subject.equals(other.subject)
                && issuer.equals(other.issuer)
                && (audiences.containsAll(other.audiences) || other.audiences.containsAll(audiences));
    }

    private static Optional<JsonNode> decode(String part) {
        try {
            return Json.read(new String(Base64.getUrlDecoder().decode(part), UTF_8), JsonNode.class);
        } catch (IllegalArgumentException notBase64) {
            return Optional.empty();
        }
    }
}
