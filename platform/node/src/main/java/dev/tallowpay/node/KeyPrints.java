package dev.tallowpay.node;

import dev.tallowpay.files.RotatingKey;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The fingerprints of a host's keys of one kind.
 *
 * @param outgoing of the key that is only accepted until it is retired; empty if there is none
 */
public record KeyPrints(String current, List<String> accepted, String outgoing) {
    public static KeyPrints of(RotatingKey files) throws IOException {
        return of(files, files.accepted());
    }

    static KeyPrints of(RotatingKey files, List<byte[]> keys) throws IOException {
        return new KeyPrints(
                RotatingKey.fingerprint(Files.readAllBytes(files.current())),
                keys.stream().map(RotatingKey::fingerprint).sorted().toList(),
                files.outgoing().map(RotatingKey::fingerprint).orElse(""));
    }

    /** Whether these keys may serve beside another host's: it takes the one in use here, and no rotation was missed. */
    public boolean fit(List<String> theirs, String theirOutgoing) {
        return theirs.contains(current)
                && accepted.stream().anyMatch(key -> theirs.contains(key) && !key.equals(theirOutgoing));
    }

    /** Of the key that waits to come into use; empty if there is none. */
    String next() {
        return accepted.stream()
                .filter(key -> !key.equals(current) && !key.equals(outgoing))
                .findAny()
                .orElse("");
    }

    KeyPrints without(String key) {
        return new KeyPrints(
                current,
                accepted.stream().filter(other -> !other.equals(key)).toList(),
                outgoing.equals(key) ? "" : outgoing);
    }

    KeyPrints replacing(String key, String other) {
        UnaryOperator<String> swap = print -> print.equals(key) ? other : print;
        return new KeyPrints(swap.apply(current), accepted.stream().map(swap).toList(), swap.apply(outgoing));
    }
}
