package dev.tallowpay.harness.faults;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tallowpay.cluster.error.InputException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;

/** Skips a test for want of a tool or privilege, except in CI, which must have them all. */
final class Needs {
    private Needs() {}

    static <T> T orSkip(Callable<T> step) throws Exception {
        try {
            return step.call();
        } catch (InputException missing) {
            assumeTrue(System.getenv("TALLOWPAY_REQUIRE_TOOLS") != null, missing.getMessage());
            throw missing;
        }
    }

    static List<String> java(Class<?> main) {
        return List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName());
    }
}
