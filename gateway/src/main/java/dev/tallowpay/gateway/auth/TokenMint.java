package dev.tallowpay.gateway.auth;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Instant;
import java.util.Base64;
import javax.crypto.Mac;

/** Makes the bearer tokens that gateways accept. Not thread-safe: use one for each thread. */
public final class TokenMint {
    private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();

    static final String HEADER = encode("{\"alg\":\"HS256\",\"typ\":\"JWT\"}");

    private final Mac mac;

    /** @param key the bytes of the cluster's token key file */
    public TokenMint(byte[] key) {
        this.mac = Hs256.mac(key);
    }

    /**
     * @param subject {@code shopper:ID}, {@code merchant:ID} or {@code operator:ID}
     * @throws IllegalArgumentException if no gateway would accept the subject
     */
    public String mint(String subject, Instant expiry) {
        // A valid subject holds nothing that JSON would have to escape.
        String claims = "{\"sub\":\"" + Caller.parse(subject).subject() + "\",\"exp\":" + expiry.getEpochSecond() + "}";
        String signed = HEADER + "." + encode(claims);
        return signed + "." + BASE64.encodeToString(mac.doFinal(signed.getBytes(US_ASCII)));
    }

    private static String encode(String json) {
        return BASE64.encodeToString(json.getBytes(US_ASCII));
    }
}
