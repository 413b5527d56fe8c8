package dev.tallowpay.gateway.oidc;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.tallowpay.domain.Party;
import dev.tallowpay.gateway.auth.Issuer;
import dev.tallowpay.gateway.auth.Scopes;
import dev.tallowpay.gateway.auth.TokenVerifier.Valid;
import java.text.ParseException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** A token whose header and claims are in order. Its signature and expiry are yet to be checked. */
record ProviderToken(
        SignedJWT jwt, Issuer issuer, String subject, long expiresAtMillis, long issuedAtS, boolean readOnly) {
    /** Why a token is no good, in words for its caller. */
    static final class Rejected extends Exception {
        private static final long serialVersionUID = 1;

        final String reason;

        Rejected(String reason) {
            super(reason, null, false, false);
            this.reason = reason;
        }
    }

    /** A token is used the moment that it is made, and its provider's clock may be ahead. */
    private static final Duration CLOCK_SKEW = Duration.ofSeconds(5);

    private static final Set<JWSAlgorithm> ALGORITHMS = Set.of(JWSAlgorithm.RS256, JWSAlgorithm.ES256);

    /** A provider signs other things with the same keys, such as notices of a logout (RFC 8725, 3.11). */
    private static final Set<String> TYPES = Set.of("jwt", "at+jwt", "application/jwt", "application/at+jwt");

    /** Without a kid, each key costs a signature check. OpenID Connect Core, 10.1, asks for one beyond a single key. */
    private static final int KEYS_TRIED = 4;

    static ProviderToken read(String text, List<Issuer> issuers, long nowMillis) throws Rejected {
        try {
            SignedJWT jwt = SignedJWT.parse(text);
            checkEnvelope(jwt);
            JWTClaimsSet claims = jwt.getJWTClaimsSet();
            Issuer issuer = issuerOf(claims, issuers);
            // The claims set would take a number as sub, and its times overflow.
            Map<String, Object> json = jwt.getPayload().toJSONObject();
            if (!(json.get("sub") instanceof String sub) || !AccountIds.isUnambiguous(sub)) {
                throw new Rejected("the token's sub must be a string of valid Unicode, and not empty");
            }
            if (!(json.get("exp") instanceof Number exp)) {
                throw new Rejected("the token needs a numeric exp");
            }
            if (json.get("nbf") instanceof Number nbf
                    && SECONDS.toMillis(nbf.longValue()) > nowMillis + CLOCK_SKEW.toMillis()) {
                throw new Rejected("the token is not valid yet");
            }
            String subject = Party.valueOf(issuer.role().name()).subject(AccountIds.of(issuer.accountNamespace(), sub));
            long issuedAtS = json.get("iat") instanceof Number iat ? Valid.issuedAtS(iat.doubleValue()) : 0;
            return new ProviderToken(
                    jwt, issuer, subject, SECONDS.toMillis(exp.longValue()), issuedAtS, isReadOnly(json));
        } catch (ParseException | RuntimeException malformed) {
            // The parser lets unchecked exceptions out, for JSON's null in place of a header among others.
            throw new Rejected("the token is not a well-formed, signed JWT");
        }
    }

    private static boolean isReadOnly(Map<String, Object> claims) throws Rejected {
        Scopes scopes = Scopes.UNRESTRICTED;
        for (String name : Scopes.CLAIMS) {
            scopes = claims.containsKey(name) ? scopes.and(claims.get(name)) : scopes;
        }
        if (scopes == Scopes.MALFORMED) {
            throw new Rejected(Scopes.RULE);
        }
        return scopes == Scopes.READ_ONLY;
    }

    private static void checkEnvelope(SignedJWT jwt) throws Rejected {
        JWSHeader header = jwt.getHeader();
        if (!ALGORITHMS.contains(header.getAlgorithm()) || header.getCriticalParams() != null) {
            throw new Rejected("a provider's token must have alg RS256 or ES256, and no crit");
        }
        JOSEObjectType type = header.getType();
        if (type != null && !TYPES.contains(type.getType().toLowerCase(Locale.ROOT))) {
            throw new Rejected("the token's typ must be JWT or at+jwt");
        }
        // The decoder skips stray characters, so one token's spellings could fill the cache.
        if (!Base64URL.encode(jwt.getSignature().decode()).equals(jwt.getSignature())) {
            throw new Rejected("the token's signature must be in base64url, without padding");
        }
    }

    private static Issuer issuerOf(JWTClaimsSet claims, List<Issuer> issuers) throws Rejected {
        List<Issuer> named = issuers.stream()
                .filter(each -> each.issuer().equals(claims.getIssuer()))
                .toList();
        if (named.isEmpty()) {
            throw new Rejected("the token's iss is not one of this cluster's issuers");
        }
        List<Issuer> meant = named.stream()
                .filter(each -> claims.getAudience().contains(each.audience()))
                .toList();
        if (meant.size() != 1) {
            throw new Rejected("the token's aud must name exactly one of the audiences that its issuer has here");
        }
        return meant.getFirst();
    }

    boolean namesKey() {
        return jwt.getHeader().getKeyID() != null;
    }

    /** Those of these keys that may have signed it. Keys and URLs in its own header are never looked at. */
    List<SigningKey> candidates(List<SigningKey> keys) {
        JWSHeader header = jwt.getHeader();
        return namesKey()
                ? keys.stream()
                        .filter(key -> header.getKeyID().equals(key.id()))
                        .toList()
                : keys.stream()
                        .filter(key -> key.isFor(header.getAlgorithm()))
                        .limit(KEYS_TRIED)
                        .toList();
    }
}
