package dev.tallowpay.harness.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.load.http.Ascii;
import dev.tallowpay.overload.Hmac;
import java.time.Duration;
import java.time.Instant;
import javax.crypto.Mac;

/** Signs each caller's token afresh, straight into its request: among millions of devices, few ask twice. */
final class Tokens {
    private static final byte[] JOSE_HEADER = "{\"alg\":\"HS256\",\"typ\":\"JWT\"}".getBytes(US_ASCII);

    private final String start = new Ascii().base64(JOSE_HEADER, JOSE_HEADER.length) + ".";
    private final String expiry =
            "\",\"exp\":" + Instant.now().plus(Duration.ofDays(7)).getEpochSecond() + "}";
    private final Ascii claims = new Ascii();
    private final Mac mac;

    Tokens(byte[] key) {
        mac = Hmac.sha256(key);
    }

    void write(int caller, Ascii out) {
        claims.clear()
                .add("{\"sub\":\"")
                .add(Names.subjectPrefix(caller))
                .decimal(Names.index(caller))
                .add(expiry);
        int from = out.length();
        out.add(start).base64(claims.array(), claims.length());
        mac.update(out.array(), from, out.length() - from);
        byte[] signature = mac.doFinal();
        out.add('.').base64(signature, signature.length);
    }
}
