package dev.tallowpay.cluster.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.state.RefusedException;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.KeyRing;
import dev.tallowpay.node.config.WrappingKey;
import dev.tallowpay.overload.Hmac;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;

/** The files of the token key and the link key. The view has the keys in force, and the files follow it for users and tools. */
public final class Secrets {
    private Secrets() {}

    /** The token key comes only with the founding, so that no copy of the folder from before it has one. */
    public static void provideLinkKey(Folder folder) {
        if (!Files.exists(folder.linkSecret())) {
            folder.write(folder.linkSecret(), random());
        }
        read(folder, folder.linkSecret());
    }

    /** For a new folder. Folders that were given the same token key come to the same. */
    public static void provideWrappingKey(Folder folder) {
        if (!Files.exists(folder.wrappingKey())) {
            folder.write(
                    folder.wrappingKey(),
                    Files.exists(folder.tokenKey())
                            ? wrappingKeyFrom(read(folder, folder.tokenKey()))
                            : random().getBytes(UTF_8));
        }
    }

    /** The token key is the one secret that the hosts of an earlier release share, and the link key does not give. */
    public static byte[] wrappingKeyFrom(ByteString tokenKey) {
        return derive(tokenKey, "wrapping key");
    }

    public static ByteString wrap(Folder folder, ByteString tokenKey) {
        try {
            return WrappingKey.read(folder.wrappingKey()).wrap(tokenKey);
        } catch (IOException e) {
            throw new InputException("cannot encrypt the token key: " + e.getMessage());
        }
    }

    /** The one in use. */
    public static byte[] tokenKey(Folder folder, KeyRing ring) {
        try {
            return WrappingKey.read(folder.wrappingKey())
                    .require(Keys.current(ring).getSecret())
                    .toByteArray();
        } catch (IOException e) {
            throw new InputException("cannot decrypt the token key: " + e.getMessage());
        }
    }

    public static ByteString read(Folder folder, Path file) {
        if (!Files.exists(file)) {
            throw new InputException(file + " is missing; copy it from another host");
        }
        try {
            return Keys.key(1, ByteString.copyFrom(folder.read(file))).getSecret();
        } catch (RefusedException e) {
            throw new InputException("cannot use " + file + ": " + e.getMessage());
        }
    }

    /** A link key that the view has never had stays: the operator has brought it, for a host that missed a rotation. */
    public static void follow(Folder folder, ClusterState view) {
        if (!view.getFounded()) {
            return;
        }
        try {
            put(folder, folder.tokenKey(), tokenKey(folder, view.getTokenKeys()));
        } catch (InputException noWrappingKey) {
            // Only gateways and tokens need it, and they say so.
        }
        put(
                folder,
                folder.clusterId(),
                (HexFormat.of().toHexDigits(view.getIdentity().getCluster()) + "\n").getBytes(UTF_8));
        Path link = folder.linkSecret();
        if (!Files.exists(link) || Keys.versionOf(view.getLinkKeys(), ByteString.copyFrom(folder.read(link))) != 0) {
            put(folder, link, Keys.current(view.getLinkKeys()).getSecret().toByteArray());
        }
    }

    /** Puts the key in the folder, unless its view has had that key, and so has the same or a later one. */
    public static void bringLinkKey(Folder folder, byte[] key) {
        boolean known = folder.view()
                .read()
                .filter(view -> Keys.versionOf(view.getLinkKeys(), ByteString.copyFrom(key)) != 0)
                .isPresent();
        if (!known || !Files.exists(folder.linkSecret())) {
            put(folder, folder.linkSecret(), key);
        }
    }

    /** What every host comes to, and nobody who lacks one of the cluster's keys. */
    public static byte[] authoritySeed(Folder folder) {
        String tokenKey =
                Files.exists(folder.tokenKey()) ? HexFormat.of().formatHex(folder.read(folder.tokenKey())) : "";
        return derive(folder, "certificate authority " + tokenKey);
    }

    /** Printable, and the same in all folders that have this link key. */
    public static byte[] derive(Folder folder, String purpose) {
        return derive(read(folder, folder.linkSecret()), purpose);
    }

    private static byte[] derive(ByteString key, String purpose) {
        byte[] derived = Hmac.sha256(key.toByteArray()).doFinal(purpose.getBytes(UTF_8));
        return HexFormat.of().formatHex(derived).getBytes(UTF_8);
    }

    public static String random() {
        return Keys.draw(new SecureRandom()).toStringUtf8();
    }

    /** Writes nothing if the file is right already, so a full disk does no harm. */
    public static void put(Folder folder, Path file, byte[] contents) {
        if (!Files.exists(file) || !Arrays.equals(folder.read(file), contents)) {
            folder.write(file, contents);
        }
    }
}
