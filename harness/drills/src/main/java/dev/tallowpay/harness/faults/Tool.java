package dev.tallowpay.harness.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.cluster.error.InputException;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The programs that some faults need. */
enum Tool {
    CC("cc", "gcc", "disk and clock faults"),
    IP("ip", "iproute2", "network faults"),
    SS("ss", "iproute2", "network faults"),
    TASKSET("taskset", "util-linux", "drills at full load"),
    UNSHARE("unshare", "util-linux", "network faults");

    private final String program;
    private final String debianPackage;
    private final String neededBy;

    Tool(String program, String debianPackage, String neededBy) {
        this.program = program;
        this.debianPackage = debianPackage;
        this.neededBy = neededBy;
    }

    /** The sbin folders are searched too: they are not on an ordinary user's PATH. */
    Path locate() {
        String folders = System.getenv().getOrDefault("PATH", "") + ":/usr/sbin:/sbin";
        return Stream.of(folders.split(File.pathSeparator, -1))
                .filter(folder -> !folder.isEmpty())
                .map(folder -> Path.of(folder, program))
                .filter(Files::isExecutable)
                .findFirst()
                .orElseThrow(() -> new InputException(
                        "%s need `%s`: install the package %s".formatted(neededBy, program, debianPackage)));
    }

    /** Runs the program to its end and returns what it printed. */
    String run(String input, String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(locate().toString()));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        try (OutputStream stdin = process.getOutputStream()) {
            stdin.write(input.getBytes(UTF_8));
        }
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException("`%s` failed: %s".formatted(String.join(" ", command), output.strip()));
        }
        return output;
    }
}
