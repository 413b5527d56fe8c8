package dev.tallowpay.harness.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** What a part of a run was played on. */
public record Hardware(int cores, String cpu) {
    public static Hardware ofThisMachine() throws IOException {
        String cpu = Files.readAllLines(Path.of("/proc/cpuinfo")).stream()
                .filter(line -> line.startsWith("model name"))
                .map(line -> line.substring(line.indexOf(':') + 1).strip())
                .findFirst()
                .orElse(System.getProperty("os.arch"));
        return new Hardware(Runtime.getRuntime().availableProcessors(), cpu);
    }
}
