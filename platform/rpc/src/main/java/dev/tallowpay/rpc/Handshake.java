package dev.tallowpay.rpc;

import dev.tallowpay.overload.Hmac;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import javax.crypto.Mac;

/**
 * Mutual proof of the cluster's secret: hello with a nonce, the callee's proof with a second nonce,
 * the caller's proof. Both names are signed, so a proof is worthless on any other connection.
 */
final class Handshake {
    static final int VERSION = 2;
    static final int NONCE_BYTES = 16;

    /** The two ends of a connection. */
    enum Side {
        CALLER,
        CALLEE
    }

    private final SecureRandom random = new SecureRandom();
    private final Mac mac;

    Handshake(byte[] secret) {
        mac = Hmac.sha256(secret);
    }

    byte[] nonce() {
        byte[] nonce = new byte[NONCE_BYTES];
        random.nextBytes(nonce);
        return nonce;
    }

    byte[] sign(Side signer, Frame.Hello hello, Peer callee, byte[] calleeNonce) {
        String names = String.join(
                " ", signer.name(), hello.tier().label(), Integer.toString(hello.index()), callee.name(), "");
        mac.update(names.getBytes(StandardCharsets.UTF_8));
        mac.update(hello.nonce());
        return mac.doFinal(calleeNonce);
    }

    boolean verify(byte[] signature, Side signer, Frame.Hello hello, Peer callee, byte[] calleeNonce) {
        return MessageDigest.isEqual(signature, sign(signer, hello, callee, calleeNonce));
    }
}
