package dev.tallowpay.cluster.cut;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.files.Sha256;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells a machine from a clone of its disk, and is the same after a boot. A clone may keep the machine's id, but it
 * cannot share a network with the original and keep the addresses of its network cards.
 */
final class MachinePrint {
    private MachinePrint() {}

    /** @param root of the file system */
    static String of(Path root) {
        String facts = Stream.concat(Stream.of(root.resolve("etc/machine-id")), cardAddresses(root).stream())
                .map(MachinePrint::read)
                .sorted()
                .collect(Collectors.joining(" "));
        return Sha256.of(facts.getBytes(UTF_8));
    }

    /** Bridges, tunnels and containers' links come and go. They have no device. */
    private static List<Path> cardAddresses(Path root) {
        try (Stream<Path> links = Files.list(root.resolve("sys/class/net"))) {
            return links.filter(link -> Files.exists(link.resolve("device")))
                    .map(link -> link.resolve("address"))
                    .toList();
        } catch (IOException hidden) {
            return List.of();
        }
    }

    private static String read(Path file) {
        try {
            return Files.readString(file).strip();
        } catch (IOException absent) {
            return "";
        }
    }
}
