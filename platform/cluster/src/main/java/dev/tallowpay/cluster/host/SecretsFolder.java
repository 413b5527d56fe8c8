package dev.tallowpay.cluster.host;

import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.folder.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Secrets that are mounted read-only, side by side: {@code link.key}, {@code wrapping.key}, and the files of {@code tls/} but the authority's key. */
public record SecretsFolder(Path dir) {
    private static final List<String> OF_LINKS = List.of("ca.pem", "node.pem", "node.key");
    private static final List<String> OF_GATEWAYS = List.of("gateway.pem", "gateway.key");

    /** Certificates are linked, so that nodes see their renewal. The link key is copied, since a rotation rewrites it. */
    void lendTo(Folder folder) {
        byte[] key = Secrets.read(folder, required("link.key")).toByteArray();
        byte[] wrapping = Secrets.read(folder, required("wrapping.key")).toByteArray();
        folder.whileLocked(() -> {
            if (OF_LINKS.stream().map(dir::resolve).anyMatch(Files::exists)) {
                OF_LINKS.forEach(name -> link(folder, required(name)));
                OF_GATEWAYS.forEach(name -> link(folder, dir.resolve(name)));
            }
            Secrets.bringLinkKey(folder, key);
            Secrets.put(folder, folder.wrappingKey(), wrapping);
        });
    }

    private Path required(String name) {
        Path file = dir.resolve(name);
        if (!Files.isReadable(file)) {
            throw new InputException("cannot read " + file + "; take it from a folder that 'init' has made");
        }
        return file;
    }

    private static void link(Folder folder, Path file) {
        Path target = file.toAbsolutePath();
        Path tls = folder.dir().resolve("tls");
        Path link = tls.resolve(String.valueOf(file.getFileName()));
        try {
            if (!Files.isSymbolicLink(link) || !Files.readSymbolicLink(link).equals(target)) {
                Files.createDirectories(tls);
                Files.deleteIfExists(link);
                Files.createSymbolicLink(link, target);
            }
        } catch (IOException e) {
            throw new ClusterException("cannot link " + link, e);
        }
    }
}
