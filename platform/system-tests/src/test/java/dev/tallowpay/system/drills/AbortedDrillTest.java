package dev.tallowpay.system.drills;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.system.Shell;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drills that come to no verdict. */
class AbortedDrillTest extends DrillFixture {
    @Test
    void aFaultThatDoesNotTakeHoldVoidsTheRun() throws IOException {
        Shell.Result drill = Shell.tallowpay("drill", scenario("""
                - {kind: crash, target: {tier: ledger}, at: 2s, for: 3s}
                - {id: too-late, kind: freeze, target: {tier: ledger}, at: 3s, for: 1s}
                """), "--out", out());

        assertThat(drill.exitCode()).as(drill.out()).isEqualTo(3);
        assertThat(drill.out()).contains("fault 'too-late' did not take hold");
    }

    @Test
    void aMistakeIsReportedBeforeAnythingStarts() throws IOException {
        Shell.Result drill = Shell.tallowpay(
                "drill", scenario("- {kind: freeze, target: {tier: legder}, at: 2s, for: 1s}"), "--out", out());

        assertThat(drill.exitCode()).isEqualTo(2);
        assertThat(drill.err()).contains("scenario.yaml:10:", "legder");
        assertThat(out()).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"freeze", "drop"})
    void anInterruptedDrillLeavesNoNodeBehind(String kind) throws IOException, InterruptedException {
        Path scenario = scenario("- {id: long, kind: %s, target: {tier: ledger}, at: 2s, for: 60s}".formatted(kind));
        Process drill = new ProcessBuilder(
                        Shell.ROOT.resolve("tallowpay").toString(),
                        "drill",
                        scenario.toString(),
                        "--out",
                        out().toString())
                .redirectErrorStream(true)
                .start();
        try (BufferedReader output = drill.inputReader()) {
            List<String> before = output.lines()
                    .takeWhile(line -> !line.contains("long: " + kind))
                    .toList();
            skipIfUnsupported(new Shell.Result(0, "", String.join("\n", before)));
            assertThat(nodesLeft()).as(String.join("\n", before)).isNotEmpty();

            // SIGTERM takes the same path as Ctrl-C, which a process started in the background may ignore.
            drill.toHandle().destroy();
            drill.waitFor();
        } finally {
            drill.destroy();
        }
        assertThat(nodesLeft()).isEmpty();
    }
}
