package dev.tallowpay.harness.history;

import dev.tallowpay.policies.record.WorkLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * What a part's nodes had recorded when the last of them stopped. A record that is lost or cut short looks like a
 * node that did less, so the checker reads only those that still match their seal.
 *
 * @param nodes all that the part was to run at any time, spares aside
 * @param checksums the CRC-32C of each record, by file name
 */
public record NodeSeal(List<String> nodes, Map<String, Long> checksums) {
    /** No node of the part may be running. */
    public static void write(Part part, List<String> nodes) throws IOException {
        Map<String, Long> checksums = new TreeMap<>();
        for (Path file : WorkLog.filesIn(part.nodes())) {
            checksums.put(file.getFileName().toString(), checksum(file));
        }
        Json.write(part.nodeSeal(), new NodeSeal(nodes, checksums));
    }

    /** Whether a record is there, and as it was sealed. */
    public boolean matches(Path file) throws IOException {
        return Files.isRegularFile(file)
                && Long.valueOf(checksum(file))
                        .equals(checksums.get(file.getFileName().toString()));
    }

    private static long checksum(Path file) throws IOException {
        CRC32C crc = new CRC32C();
        crc.update(Files.readAllBytes(file));
        return crc.getValue();
    }
}
