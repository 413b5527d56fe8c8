package dev.tallowpay.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.domain.Requests;
import dev.tallowpay.gateway.json.JsonWriter;
import java.time.Instant;
import java.util.Base64;
import javax.crypto.Mac;

/** Makes the bearer tokens that gateways accept. Not thread-safe: use one for each thread. */
public final class TokenMint {
    private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();

    static final String HEADER = encode("{\"alg\":\"HS256\",\"typ\":\"JWT\"}");

    private final Mac mac;
    private final JsonWriter json = new JsonWriter();

    /** Takes the bytes of the cluster's token key file. */
    public TokenMint(byte[] key) {
        this.mac = Hs256.mac(key);
    }

    /**
     * Signs a token for {@code shopper:ID}, {@code merchant:ID} or {@code operator:ID}.
     *
     * @throws IllegalArgumentException if no gateway would accept the subject
     */
    public String mint(String subject, Instant expiry) {
        return mint(subject, Instant.now(), expiry, false);
    }

    public String mint(String subject, Instant issue, Instant expiry, boolean readOnly) {
        String fault = Requests.subjectFault(subject);
        if (fault != null) {
            throw new IllegalArgumentException(fault);
        }
        json.begin()
                .member("sub", subject)
                .member("exp", expiry.getEpochSecond())
                .member("iat", issue.getEpochSecond());
        if (readOnly) {
            json.member("scope", Scopes.READ);
        }
        byte[] claims = json.finish();
        String signed = HEADER + "." + BASE64.encodeToString(claims);
        return signed + "." + BASE64.encodeToString(mac.doFinal(signed.getBytes(UTF_8)));
    }

    private static String encode(String json) {
        return BASE64.encodeToString(json.getBytes(UTF_8));
    }
}
