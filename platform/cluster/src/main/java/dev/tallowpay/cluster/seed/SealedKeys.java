package dev.tallowpay.cluster.seed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.node.config.WrappingKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Encrypts the private keys among a {@link Blueprint}'s secrets with the cluster's wrapping key, which no backup has. They get other
 * names, so that an earlier release takes them for missing.
 */
final class SealedKeys {
    private static final String SEALED = ".sealed";

    /** Where the wrapping key lay when the backup was made. */
    private static final String PLACE = "sealed-with";

    private SealedKeys() {}

    /** A host without the wrapping key leaves the private keys out. */
    static Map<String, String> seal(Folder folder, Map<String, String> plain) {
        Optional<WrappingKey> wrapping = read(folder.wrappingKey());
        Map<String, String> sealed = new TreeMap<>();
        plain.forEach((name, contents) -> {
            if (!name.endsWith(".key")) {
                sealed.put(name, contents);
            } else if (wrapping.isPresent()) {
                sealed.put(name + SEALED, encode(wrapping.get().wrap(decode(contents))));
                sealed.put(
                        PLACE,
                        encode(ByteString.copyFrom(
                                folder.wrappingKey().toAbsolutePath().toString(), UTF_8)));
            }
        });
        return sealed;
    }

    /**
     * Leaves out what it cannot decrypt. The plain keys of an earlier release stay.
     *
     * @param alone the old cluster's folder may supply the key. Of several hosts, only some might still have that
     */
    static Map<String, String> open(Map<String, String> saved, Folder folder, boolean alone) {
        List<WrappingKey> keys = new ArrayList<>();
        read(folder.wrappingKey()).ifPresent(keys::add);
        if (alone && saved.containsKey(PLACE)) {
            read(Path.of(decode(saved.get(PLACE)).toStringUtf8())).ifPresent(keys::add);
        }
        Map<String, String> plain = new TreeMap<>();
        saved.forEach((name, contents) -> {
            if (name.endsWith(SEALED)) {
                keys.stream()
                        .flatMap(key -> key.unwrap(decode(contents)).stream())
                        .findFirst()
                        .ifPresent(key -> plain.put(name.substring(0, name.length() - SEALED.length()), encode(key)));
            } else if (!name.equals(PLACE)) {
                plain.put(name, contents);
            }
        });
        return plain;
    }

    private static Optional<WrappingKey> read(Path file) {
        try {
            return Optional.of(WrappingKey.read(file));
        } catch (IOException missingOrClosed) {
            return Optional.empty();
        }
    }

    private static ByteString decode(String text) {
        return ByteString.copyFrom(Base64.getDecoder().decode(text));
    }

    private static String encode(ByteString bytes) {
        return Base64.getEncoder().encodeToString(bytes.toByteArray());
    }
}
