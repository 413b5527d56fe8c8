package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.add;
import static dev.tallowpay.store.state.Build.append;
import static dev.tallowpay.store.state.Build.applying;
import static dev.tallowpay.store.state.Build.page;
import static dev.tallowpay.store.state.Build.text;
import static dev.tallowpay.store.state.Build.total;
import static dev.tallowpay.store.state.Build.transaction;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@link #main} on a small file system of its own, mounted in a private namespace. */
class FullDiskTest {
    private static final String MOUNT = "mount -t tmpfs -o size=400m tmpfs \"$0\"";
    private static final ByteString ENTRY = text("x".repeat(4000));

    @Test
    void aFullDiskPausesTheStoreWhichLosesNothingAndResumesByItself(@TempDir Path folder) throws Exception {
        Process probe = new ProcessBuilder("env", "unshare", "-rm", "sh", "-c", MOUNT, folder.toString()).start();
        assumeTrue(
                probe.waitFor() == 0 || System.getenv("TALLOWPAY_REQUIRE_TOOLS") != null,
                "needs user namespaces, to mount a small file system");

        Process run = new ProcessBuilder(
                        "unshare",
                        "-rm",
                        "sh",
                        "-c",
                        MOUNT + " && exec \"$@\"",
                        folder.toString(),
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        FullDiskTest.class.getName(),
                        folder.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(run.getInputStream().readAllBytes(), UTF_8);
        assertThat(run.waitFor()).as(output).isZero();
        assertThat(output).contains("No space left");
    }

    public static void main(String[] args) throws IOException {
        Path ballast = Path.of(args[0], "ballast");
        try (Replica replica = new Replica(Path.of(args[0], "state"), 0, 1)) {
            StateMachine state = replica.state();
            assertThatThrownBy(() -> {
                        while (true) {
                            Files.write(
                                    ballast, new byte[1 << 20], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
                        }
                    })
                    .hasMessageContaining("No space left");
            while (state.maintain()) {
                assertThat(state.appliedIndex())
                        .as("memory must not fill instead")
                        .isLessThan(50_000);
                credit(replica);
            }
            credit(replica);
            assertThat(replica.balance("o")).isEqualTo(state.appliedIndex());
            assertThat(state.durableIndex()).isZero();

            Files.delete(ballast);
            await(state::maintain);
            credit(replica);
            await(() -> state.maintain() && state.durableIndex() == state.appliedIndex());

            long applied = state.appliedIndex();
            replica.reopen();
            assertThat(replica.balance("o")).isEqualTo(applied);
            for (long position = 0; position < applied; position++) {
                assertThat(replica.find("o", page(0, position, 1)).getEntriesList())
                        .containsExactly(ENTRY);
            }
        }
    }

    private static void credit(Replica replica) {
        replica.decide(transaction("o", applying(add(total(0, 0), 1), append(0, ENTRY))));
    }

    private static void await(BooleanSupplier condition) {
        for (int tries = 0; !condition.getAsBoolean(); tries++) {
            assertThat(tries).as("tenths of a second waited").isLessThan(1200);
            LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
        }
    }
}
