package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.transfer;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tallowpay.store.table.Failures;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs {@link #main} under strace, which fails the n-th call of one kind on each thread. With n from 1 up, each such
 * call of a flush fails in turn.
 */
class FailingDiskTest {
    private static final int PAYMENTS = 20;

    @Test
    void whicheverSyncOfAFlushFailsTheStateFlushesAgainAndLosesNothing(@TempDir Path folder) throws Exception {
        Process probe = new ProcessBuilder("env", "strace", "-o", "/dev/null", "true").start();
        assumeTrue(probe.waitFor() == 0 || System.getenv("TALLOWPAY_REQUIRE_TOOLS") != null, "needs strace");

        String calls = System.getProperty("failing.calls", "fdatasync");
        List<String> outputs = IntStream.rangeClosed(1, Integer.getInteger("failing.most", 10))
                .parallel()
                .mapToObj(nth -> runFailing(calls, nth, folder.resolve("state-" + nth)))
                .toList();

        assertThat(outputs).anyMatch(output -> output.matches("(?s).*Cannot flush[^\n]*MANIFEST.*"));
    }

    private static String runFailing(String calls, int nth, Path folder) {
        try {
            Process run = new ProcessBuilder(
                            "strace",
                            "--follow-forks",
                            "--seccomp-bpf",
                            "--output=/dev/null",
                            "--trace=" + calls,
                            "--inject=" + calls + ":error=EIO:when=" + nth,
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Xmx256m",
                            "-XX:TieredStopAtLevel=1",
                            "-cp",
                            System.getProperty("java.class.path"),
                            FailingDiskTest.class.getName(),
                            folder.toString())
                    .redirectErrorStream(true)
                    .start();
            String output = new String(run.getInputStream().readAllBytes(), UTF_8);
            assertThat(run.onExit().join().exitValue())
                    .as("call %d: %s", nth, output)
                    .isZero();
            return output;
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    public static void main(String[] args) throws IOException {
        Path folder = Path.of(args[0]);
        // The first life ends with its flush failed. The second must get over that by itself.
        try (Replica replica = open(folder)) {
            payUpTo(PAYMENTS / 2, replica);
        }
        try (Replica replica = open(folder)) {
            payUpTo(PAYMENTS, replica);
            StateMachine state = replica.state();
            await().pollInSameThread()
                    .pollInterval(Duration.ofMillis(600))
                    .atMost(Duration.ofSeconds(25))
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .until(() -> {
                        state.maintain();
                        return state.checkpoint(folder.resolveSibling(folder.getFileName() + "-" + System.nanoTime()))
                                == state.durableIndex();
                    });
            assertThat(replica.balance("shopper:payer")).isEqualTo(-PAYMENTS);
        }
        try (Replica replica = open(folder)) {
            assertThat(replica.state().appliedIndex()).isEqualTo(PAYMENTS);
            assertThat(replica.balance("shopper:payer")).isEqualTo(-PAYMENTS);
        }
    }

    /** As the log would, from where the state stands. */
    private static void payUpTo(int payments, Replica replica) {
        for (long n = replica.state().appliedIndex(); n < payments; n++) {
            replica.decide(transfer("shopper:payer", "k" + n, "merchant:payee", 1));
        }
    }

    /** The thread that opens meets a failure too, once. */
    private static Replica open(Path folder) throws IOException {
        try {
            return new Replica(folder, 0, 1);
        } catch (IOException e) {
            assertThat(Failures.isDamage(e)).as("%s", e).isFalse();
            return new Replica(folder, 0, 1);
        }
    }
}
