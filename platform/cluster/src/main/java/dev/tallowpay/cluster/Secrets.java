package dev.tallowpay.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.files.RotatingKey;
import dev.tallowpay.node.KeyPrints;
import dev.tallowpay.node.TokenKeyStanding;
import dev.tallowpay.overload.Hmac;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/** The token key, the link key and the salt. */
final class Secrets {
    private Secrets() {}

    /** Makes the keys that are missing, unless nodes are running with the ones that were there. */
    static void provide(Folder folder, Processes processes) {
        for (Path key : List.of(folder.tokenKey(), folder.linkSecret())) {
            if (!Files.exists(key)) {
                if (processes.anyRunning()) {
                    throw new InputException(key + " is missing while nodes run; put it back, or run 'down' first");
                }
                folder.write(key, random());
            }
        }
        complete(folder);
    }

    /** For a new cluster, whose hosts all get this folder's token key. */
    static void noteShared(Folder folder) {
        try {
            TokenKeyStanding.SHARED.write(folder.tokenKey());
        } catch (IOException e) {
            throw new ClusterException("cannot write to " + folder.dir(), e);
        }
    }

    /** Whether a host without a gateway is known to have kept up with the gateways' token key. */
    static boolean isTokenKeyVouchedFor(Folder folder) {
        try {
            Optional<TokenKeyStanding> standing = TokenKeyStanding.read(folder.tokenKey());
            return standing.isPresent() && standing.get().vouchesFor(KeyPrints.of(new RotatingKey(folder.tokenKey())));
        } catch (IOException e) {
            throw new InputException("cannot use a key: " + e.getMessage());
        }
    }

    /** Checks the keys, and stores the salt. */
    static void complete(Folder folder) {
        accepted(folder.tokenKey());
        accepted(folder.linkSecret());
        if (!Files.exists(folder.salt())) {
            folder.write(folder.salt(), salt(folder));
        }
    }

    /** It is first derived from the link key, so that all hosts of a folder that has none come to the same. */
    static byte[] salt(Folder folder) {
        return Files.exists(folder.salt()) ? folder.read(folder.salt()) : derive(folder, "salt");
    }

    /** Replaces the salt with one that only folders with this link key and this origin have. */
    static void deriveSalt(Folder folder, String origin) {
        folder.write(folder.salt(), derive(folder, origin));
    }

    /** What every host comes to, and nobody who lacks either the link key or the token key. */
    static byte[] authoritySeed(Folder folder) {
        return Hmac.sha256(folder.read(folder.linkSecret()))
                .doFinal(Hmac.sha256(folder.read(folder.tokenKey())).doFinal("certificate authority".getBytes(UTF_8)));
    }

    private static byte[] derive(Folder folder, String purpose) {
        byte[] derived = Hmac.sha256(accepted(folder.linkSecret()).getLast()).doFinal(purpose.getBytes(UTF_8));
        return HexFormat.of().formatHex(derived).getBytes(UTF_8);
    }

    static List<byte[]> accepted(Path key) {
        try {
            return new RotatingKey(key).accepted();
        } catch (IOException e) {
            throw new InputException("cannot use a key: " + e.getMessage());
        }
    }

    /** Printable, with no line end, so that every tool reads the same bytes from it. */
    static String random() {
        byte[] bytes = new byte[RotatingKey.MIN_BYTES];
        new SecureRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
