package dev.tallowpay.harness.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.load.http.Ascii;
import dev.tallowpay.overload.Hmac;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import javax.crypto.Mac;

/** Writes each caller's token straight into its request. A caller's token never changes, so its signature is kept. */
final class Tokens {
    private static final byte[] JOSE_HEADER = "{\"alg\":\"HS256\",\"typ\":\"JWT\"}".getBytes(US_ASCII);

    private static final int SIGNATURE_BYTES = 32;
    private static final int ENTRY_BYTES = Integer.BYTES + SIGNATURE_BYTES;
    private static final int MOST_KEPT = 1 << 20;

    private final String start = new Ascii().base64(JOSE_HEADER, JOSE_HEADER.length) + ".";
    private final String expiry =
            "\",\"exp\":" + Instant.now().plus(Duration.ofDays(7)).getEpochSecond() + "}";
    private final Ascii claims = new Ascii();
    private final Mac mac;

    private final int stride;

    /** By place: a caller, and its signature. */
    private final ByteBuffer kept;

    private final byte[] signature = new byte[SIGNATURE_BYTES];

    /** For a lane that has every {@code stride}th of so many devices. */
    Tokens(byte[] key, int devices, int stride) {
        this.stride = stride;
        mac = Hmac.sha256(key);
        kept = ByteBuffer.allocate(ENTRY_BYTES * Math.min(MOST_KEPT, 1 + devices / stride));
    }

    void write(int caller, Ascii out) {
        claims.clear()
                .add("{\"sub\":\"")
                .add(Names.subjectPrefix(caller))
                .decimal(Names.index(caller))
                .add(expiry);
        int from = out.length();
        out.add(start).base64(claims.array(), claims.length());
        int at = Names.index(caller) / stride % (kept.capacity() / ENTRY_BYTES) * ENTRY_BYTES;
        // No caller's complement is 0.
        if (kept.getInt(at) != ~caller) {
            mac.update(out.array(), from, out.length() - from);
            kept.putInt(at, ~caller).put(at + Integer.BYTES, mac.doFinal());
        }
        kept.get(at + Integer.BYTES, signature);
        out.add('.').base64(signature, signature.length);
    }
}
