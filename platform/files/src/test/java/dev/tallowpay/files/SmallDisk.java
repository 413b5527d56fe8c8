package dev.tallowpay.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;

/** A file system that a test can fill. It is mounted in a private namespace, so the test needs a JVM of its own. */
public record SmallDisk(Path folder, int bytes) {
    /** Requires the class's {@code main}, which is given the folder, to succeed. Returns what it printed. */
    public String run(Class<?> main) throws IOException, InterruptedException {
        assumeTrue(
                start("true").waitFor() == 0 || System.getenv("TALLOWPAY_REQUIRE_TOOLS") != null,
                "needs user namespaces, to mount a small file system");

        Process run = start(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName(),
                folder.toString());
        String output = new String(run.getInputStream().readAllBytes(), UTF_8);
        assertThat(run.waitFor()).as(output).isZero();
        return output;
    }

    private Process start(String... command) throws IOException {
        String mount = "mount -t tmpfs -o size=" + bytes + " tmpfs \"$0\" && exec \"$@\"";
        Stream<String> prefix = Stream.of("env", "unshare", "-rm", "sh", "-c", mount, folder.toString());
        return new ProcessBuilder(Stream.concat(prefix, Stream.of(command)).toList())
                .redirectErrorStream(true)
                .start();
    }
}
