package dev.tallowpay.gateway.oidc;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.SignedJWT;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One public key of a provider. Its type decides its algorithm, so a token has no say in how it is verified. */
final class SigningKey {
    /** RFC 7518, 3.3. */
    private static final int MIN_RSA_BITS = 2_048;

    /** RFC 7517, 4, says to ignore what is not understood, but the parser has its own rules for further members. */
    private static final Set<String> PARSED_MEMBERS = Set.of("kty", "kid", "use", "alg", "n", "e", "crv", "x", "y");

    /** @param passedOver the places of the other keys in the set, from 1 */
    record Parsed(List<SigningKey> keys, List<Integer> passedOver) {}

    private final @Nullable String id;
    private final String thumbprint;
    private final JWSAlgorithm algorithm;
    private final JWSVerifier verifier;
    private volatile boolean withdrawn;

    private SigningKey(JWK jwk, JWSAlgorithm algorithm, JWSVerifier verifier) throws JOSEException {
        this.id = jwk.getKeyID();
        this.thumbprint = jwk.computeThumbprint().toString();
        this.algorithm = algorithm;
        this.verifier = verifier;
    }

    /** The keys of a JWK Set that can verify RS256 or ES256. RFC 7517, 5, says to pass over the others. */
    static Parsed parseSet(String json) throws ParseException {
        List<Object> members = JSONObjectUtils.getJSONArray(parseObject(json), "keys");
        if (members == null) {
            throw new ParseException("it has no member \"keys\"", 0);
        }
        List<SigningKey> keys = new ArrayList<>();
        List<Integer> passedOver = new ArrayList<>();
        for (int i = 0; i < members.size(); i++) {
            SigningKey key = members.get(i) instanceof Map<?, ?> fields ? usable(fields) : null;
            if (key != null) {
                keys.add(key);
            } else {
                passedOver.add(i + 1);
            }
        }
        return new Parsed(keys, passedOver);
    }

    private static Map<String, Object> parseObject(String json) throws ParseException {
        Map<String, Object> object = JSONObjectUtils.parse(json);
        return object == null ? Map.of() : object;
    }

    @SuppressWarnings("unchecked") // The names in a JSON object are strings.
    private static @Nullable SigningKey usable(Map<?, ?> fields) {
        try {
            if (!allowVerifying(fields.get("key_ops")) || isRevocation(fields.get("revoked"))) {
                return null;
            }

            Map<String, Object> parsed = new HashMap<>((Map<String, Object>) fields);
            parsed.keySet().retainAll(PARSED_MEMBERS);
            JWK jwk = JWK.parse(parsed);
            SigningKey key = switch (jwk) {
                case RSAKey rsa
                when rsa.toRSAPublicKey().getModulus().bitLength() >= MIN_RSA_BITS ->
                    new SigningKey(jwk, JWSAlgorithm.RS256, new RSASSAVerifier(rsa));
                case ECKey ec
                when ec.getCurve().equals(Curve.P_256) ->
                    new SigningKey(jwk, JWSAlgorithm.ES256, new ECDSAVerifier(ec));
                default -> null;
            };
            return key != null && isMeantFor(jwk, key.algorithm) ? key : null;
        } catch (ParseException | JOSEException | RuntimeException malformed) {
            return null;
        }
    }

    private static boolean isMeantFor(JWK jwk, JWSAlgorithm algorithm) {
        return (jwk.getAlgorithm() == null || jwk.getAlgorithm().equals(algorithm))
                && (jwk.getKeyUse() == null || jwk.getKeyUse().equals(KeyUse.SIGNATURE));
    }

    private static boolean allowVerifying(@Nullable Object operations) {
        return operations == null
                || (operations instanceof List<?> listed && (listed.isEmpty() || listed.contains("verify")));
    }

    private static boolean isRevocation(@Nullable Object revoked) {
        return revoked != null && !revoked.equals(false);
    }

    boolean isFor(JWSAlgorithm wanted) {
        return algorithm.equals(wanted);
    }

    @Nullable
    String id() {
        return id;
    }

    boolean isSameAs(SigningKey other) {
        return thumbprint.equals(other.thumbprint) && Objects.equals(id, other.id);
    }

    boolean signed(SignedJWT token) {
        try {
            return isFor(token.getHeader().getAlgorithm()) && token.verify(verifier);
        } catch (JOSEException unverifiable) {
            return false;
        }
    }

    /** The key has left its provider's set, which ends the tokens that it has verified. */
    void withdraw() {
        withdrawn = true;
    }

    boolean withdrawn() {
        return withdrawn;
    }
}
