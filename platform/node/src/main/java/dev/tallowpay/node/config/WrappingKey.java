package dev.tallowpay.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.tallowpay.overload.Hmac;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Optional;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts the token keys in the view (RFC 5649), so that the link key, which gives the view, neither reveals them nor can put
 * in another. It reaches a host only with the folder. Equal keys give equal ciphertexts, so a ring still knows its old keys.
 */
public final class WrappingKey {
    private final Path file;
    private final SecretKeySpec key;

    public WrappingKey(Path file, byte[] secret) {
        this.file = file;
        key = new SecretKeySpec(Hmac.sha256(secret).doFinal("token keys".getBytes(UTF_8)), "AES");
    }

    public static Path beside(Path linkKey) {
        return linkKey.resolveSibling("wrapping.key");
    }

    public static WrappingKey read(Path file) throws IOException {
        if (Files.notExists(file) || Files.size(file) == 0) {
            throw new IOException(file + " is missing; copy it from another host");
        }
        return new WrappingKey(file, Files.readAllBytes(file));
    }

    public ByteString wrap(ByteString tokenKey) {
        return apply(Cipher.ENCRYPT_MODE, tokenKey).orElseThrow();
    }

    /** Empty if another key has wrapped it. */
    public Optional<ByteString> unwrap(ByteString wrapped) {
        return apply(Cipher.DECRYPT_MODE, wrapped);
    }

    public ByteString require(ByteString wrapped) throws IOException {
        return unwrap(wrapped)
                .orElseThrow(() -> new IOException(file + " is not this cluster's; copy it from another host"));
    }

    private Optional<ByteString> apply(int mode, ByteString input) {
        try {
            Cipher cipher = Cipher.getInstance("AES/KWP/NoPadding");
            cipher.init(mode, key);
            return Optional.of(ByteString.copyFrom(cipher.doFinal(input.toByteArray())));
        } catch (GeneralSecurityException e) {
            return Optional.empty();
        }
    }
}
