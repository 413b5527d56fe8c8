package dev.tallowpay.control.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.ClusterStateOrBuilder;
import dev.tallowpay.control.wire.Key;
import dev.tallowpay.control.wire.KeyKind;
import dev.tallowpay.control.wire.KeyRing;
import dev.tallowpay.files.RotatingKey;
import dev.tallowpay.files.Sha256;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Reads and changes rings of keys. */
public final class Keys {
    public static final List<KeyKind> KINDS = List.of(KeyKind.TOKEN, KeyKind.LINK);

    private static final int MAX_BYTES = 4096;

    private Keys() {}

    public static String label(KeyKind kind) {
        return kind.name().toLowerCase(Locale.ROOT);
    }

    /** Printable, with no line end, so that every tool reads the same bytes from its file. */
    public static ByteString draw(RandomGenerator random) {
        byte[] bytes = new byte[RotatingKey.MIN_BYTES];
        random.nextBytes(bytes);
        return ByteString.copyFromUtf8(HexFormat.of().formatHex(bytes));
    }

    public static KeyRing ring(ClusterStateOrBuilder state, KeyKind kind) {
        return kind == KeyKind.TOKEN ? state.getTokenKeys() : state.getLinkKeys();
    }

    public static void put(Draft draft, KeyKind kind, KeyRing.Builder ring) {
        ring.setChangedAt(draft.state().getVersion());
        if (kind == KeyKind.TOKEN) {
            draft.edit().setTokenKeys(ring);
        } else {
            draft.edit().setLinkKeys(ring);
        }
    }

    /** Oldest first, and the last in use. */
    public static KeyRing ringOf(List<ByteString> secrets) {
        KeyRing.Builder ring = KeyRing.newBuilder().setCurrent(secrets.size());
        secrets.forEach(secret -> ring.addKeys(key(ring.getKeysCount() + 1, secret)));
        return ring.build();
    }

    public static Key key(int version, ByteString secret) {
        RefusedException.refuseIf(
                secret.size() < RotatingKey.MIN_BYTES || secret.size() > MAX_BYTES,
                "a key has %s to %s bytes, not %s",
                RotatingKey.MIN_BYTES,
                MAX_BYTES,
                secret.size());
        return Key.newBuilder()
                .setVersion(version)
                .setSecret(secret)
                .setSha256(Sha256.of(secret.toByteArray()))
                .build();
    }

    /** Its version, or 0 if the ring has never had it. */
    public static int versionOf(KeyRing ring, ByteString secret) {
        String sha256 = Sha256.of(secret.toByteArray());
        return ring.getKeysList().stream()
                .filter(key -> key.getSha256().equals(sha256))
                .mapToInt(Key::getVersion)
                .max()
                .orElse(0);
    }

    public static int newest(KeyRing ring) {
        return ring.getKeysList().stream().mapToInt(Key::getVersion).max().orElse(0);
    }

    /** The key to sign with. */
    public static Key current(KeyRing ring) {
        return ring.getKeysList().stream()
                .filter(key -> key.getVersion() == ring.getCurrent())
                .findAny()
                .orElseThrow();
    }

    public static List<Key> accepted(KeyRing ring) {
        return ring.getKeysList().stream()
                .filter(key -> key.getVersion() >= ring.getFloor())
                .toList();
    }

    /**
     * The link keys that a process proves and accepts. The view decides, for the key's file may be read-only and long
     * retired. But a key that the view has never had is the operator's, for a host that is new or has missed a rotation.
     */
    public static List<ByteString> held(ClusterState view, ByteString inFile) {
        KeyRing ring = view.getLinkKeys();
        Stream<ByteString> given = versionOf(ring, inFile) == 0 ? Stream.of(inFile) : Stream.empty();
        return Stream.concat(accepted(ring).stream().map(Key::getSecret), given).toList();
    }

    /** Stops accepting the keys below the version, and forgets their secrets. */
    public static KeyRing.Builder withFloor(KeyRing keys, int version) {
        KeyRing.Builder ring = keys.toBuilder().setFloor(version);
        ring.getKeysBuilderList().stream()
                .filter(key -> key.getVersion() < ring.getFloor())
                .forEach(Key.Builder::clearSecret);
        return ring;
    }

    /** It still says which keys they were. */
    public static ClusterState withoutSecrets(ClusterState state) {
        ClusterState.Builder open = state.toBuilder();
        open.getTokenKeysBuilder().getKeysBuilderList().forEach(Key.Builder::clearSecret);
        open.getLinkKeysBuilder().getKeysBuilderList().forEach(Key.Builder::clearSecret);
        return open.build();
    }

    /** Undoes {@link #withoutSecrets}, unless a key was added or retired between the two states. */
    public static Optional<ClusterState> withSecretsOf(ClusterState donor, ClusterState open) {
        ClusterState whole = open.toBuilder()
                .setTokenKeys(donor.getTokenKeys())
                .setLinkKeys(donor.getLinkKeys())
                .build();
        return Optional.of(whole).filter(_ -> withoutSecrets(whole).equals(open));
    }

    /** The state as a backup or a report may hold it. Of the keys, only the token key's version is left. */
    public static ClusterState without(ClusterState state) {
        return state.toBuilder()
                .setTokenKeys(
                        KeyRing.newBuilder().setCurrent(state.getTokenKeys().getCurrent()))
                .clearLinkKeys()
                .build();
    }
}
