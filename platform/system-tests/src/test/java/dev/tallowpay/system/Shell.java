package dev.tallowpay.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Runs programs as a user would, from the root of the checkout. */
public final class Shell {
    public static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();

    public record Result(int exitCode, String out, String err) {
        /** What the program printed, once it is known to have succeeded. */
        public String ok() {
            assertThat(exitCode).as("exit code after:%n%s%n%s", out, err).isZero();
            return out.strip();
        }
    }

    private Shell() {}

    public static Result tallowpay(Object... arguments) {
        return run(Stream.concat(Stream.of(ROOT.resolve("tallowpay")), Stream.of(arguments))
                .toArray());
    }

    /** Its errors are part of its output. */
    static Process tallowpayInBackground(Object... arguments) throws IOException {
        return new ProcessBuilder(Stream.concat(Stream.of(ROOT.resolve("tallowpay")), Stream.of(arguments))
                        .map(String::valueOf)
                        .toList())
                .redirectErrorStream(true)
                .start();
    }

    public static Result run(Object... command) {
        List<String> words = Stream.of(command).map(String::valueOf).toList();
        try {
            Path err = Files.createTempFile("tallowpay-test", ".err");
            try {
                Process process = new ProcessBuilder(words)
                        .directory(ROOT.toFile())
                        .redirectInput(new File("/dev/null"))
                        .redirectError(err.toFile())
                        .start();
                String out = new String(process.getInputStream().readAllBytes(), UTF_8);
                return new Result(process.onExit().join().exitValue(), out, Files.readString(err));
            } finally {
                Files.delete(err);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Skips the test if the program is not installed, unless TALLOWPAY_REQUIRE_TOOLS is set, as it is in CI. */
    public static void require(String program) {
        require(program, run("sh", "-c", "command -v \"$0\"", program).exitCode() == 0);
    }

    static void require(String program, boolean installed) {
        if (System.getenv("TALLOWPAY_REQUIRE_TOOLS") == null) {
            assumeTrue(installed, program + " is not installed");
        }
        assertThat(installed).as("%s is installed", program).isTrue();
    }
}
