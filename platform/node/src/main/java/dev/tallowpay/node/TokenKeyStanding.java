package dev.tallowpay.node;

import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What the token key of a host without a gateway says of the cluster's. Release 0.4.0 rotated it on the gateways' hosts
 * alone, so the key in such a folder may be a retired one. It stands for the keys of the first gateway that the host's
 * replicas hear from, until a rotation takes it away.
 *
 * @param own the fingerprint of the key that the host had then; empty in a folder that began with the cluster's key
 * @param heard the fingerprints of the keys that the gateway accepted, but for one that it was about to retire
 */
public record TokenKeyStanding(String own, List<String> heard) {
    public static final TokenKeyStanding SHARED = new TokenKeyStanding("", List.of());

    /** Empty in a folder of 0.4.0 that has heard from no gateway. */
    public static Optional<TokenKeyStanding> read(Path tokenKey) throws IOException {
        try {
            List<String> words =
                    List.of(Files.readString(file(tokenKey)).strip().split(" ", -1));
            return Optional.of(new TokenKeyStanding(words.getFirst(), words.subList(1, words.size())));
        } catch (NoSuchFileException never) {
            return Optional.empty();
        }
    }

    /** Several nodes of a host may do so at once. */
    public void write(Path tokenKey) throws IOException {
        Path dir = tokenKey.resolveSibling(".");
        Path draft = Files.writeString(Files.createTempFile(dir, ".", ".draft"), own + " " + String.join(" ", heard));
        Folders.sync(draft);
        Files.move(draft, file(tokenKey), StandardCopyOption.ATOMIC_MOVE);
        Folders.sync(dir);
    }

    /** Whether the host's keys can be compared with a gateway's as they are. */
    public boolean vouchesFor(KeyPrints host) {
        return !host.accepted().contains(own) || heard.equals(List.of(own));
    }

    boolean admits(KeyPrints gateway, KeyPrints host) {
        return vouchesFor(host)
                ? gateway.fit(host.accepted(), host.outgoing())
                : meanings(host).anyMatch(meant -> gateway.fit(meant.accepted(), meant.outgoing()))
                        || hasYetToSwitch(gateway, host);
    }

    /** It still uses this host's key, in the middle of the rotation that the first gateway had finished. */
    private boolean hasYetToSwitch(KeyPrints gateway, KeyPrints host) {
        return gateway.current().equals(own)
                && host.current().equals(own)
                && gateway.accepted().stream().anyMatch(heard::contains);
    }

    private Stream<KeyPrints> meanings(KeyPrints host) {
        return heard.stream().map(key -> host.replacing(own, key));
    }

    private static Path file(Path tokenKey) {
        return tokenKey.resolveSibling("token-key-standing");
    }
}
