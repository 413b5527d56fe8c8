package dev.tallowpay.system.drills;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.check.Status;
import dev.tallowpay.harness.history.Json;
import dev.tallowpay.policies.record.WorkLog;
import dev.tallowpay.system.Shell;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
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

    @Test
    void recordsThatAreLostOrDamagedProveNothing() throws IOException {
        Path scenario = Files.writeString(
                folder.resolve("calm.yaml"),
                "{topology: tiny, warm_up: 6s, duration: 3s, streams: {all: {rate: 200}}}");
        Shell.tallowpay("drill", scenario, "--out", out()).ok();
        Path record = WorkLog.filesIn(out().resolve("part-0/nodes")).get(1);
        byte[] whole = Files.readAllBytes(record);

        Files.write(record, Arrays.copyOf(whole, 64));
        assertUnproven("damaged for ledger-0");
        Files.write(record, new byte[whole.length]);
        assertUnproven("damaged for ledger-0");
        Files.delete(record);
        assertUnproven("damaged for ledger-0");

        Files.write(record, whole);
        Shell.tallowpay("check", out()).ok();
        Files.delete(out().resolve("part-0/nodes.json"));
        assertUnproven("no finished part");
    }

    @Test
    void aGeneratorOutOfDescriptorsUsesOtherProcessesAndTheFaultsGoOn() throws IOException, InterruptedException {
        Path scenario = Files.writeString(folder.resolve("crowd.yaml"), """
                topology: tiny
                warm_up: 6s
                duration: 32s
                populations:
                  stock: {patience: 8s, foreign: {retry_after: [100ms, 100ms], reconnects: true}}
                streams:
                  checkouts: {rate: 600}
                faults:
                  - {id: stall, kind: freeze, target: {tier: gateway}, at: 2s, for: 4s}
                  - {id: crash, kind: crash, target: {tier: ledger}, at: 4s, for: 1s}
                """);
        String limited = "ulimit -n 1024 && exec \"$0\" drill \"$1\" --out \"$2\"";
        Process drill = new ProcessBuilder(
                        "bash",
                        "-c",
                        limited,
                        Shell.ROOT.resolve("tallowpay").toString(),
                        scenario.toString(),
                        out().toString())
                .redirectErrorStream(true)
                .start();
        String output = String.join("\n", drill.inputReader().readAllLines());
        int exitCode = drill.waitFor();

        assertThat(output).contains("1 of 1 processes seen stopped", "1 of 1 processes killed");
        Report report = Json.read(out().resolve("report.json"), Report.class);
        assertThat(report.connections()).isGreaterThan(1_024);
        assertThat(report.promises())
                .as(output)
                .containsEntry("durable_once", Status.HELD)
                .containsEntry("amplification", Status.HELD);
        // Only recovery may go either way: see journal/bugs/load-few-descriptors-keep-goodput-down.md.
        // Its refusals take about as long as they may, so one stall of the generator can leave that in doubt.
        assertThat(report.voidCauses()).allMatch(cause -> cause.contains("stalled: the p99 of refusals"));
        boolean broken = report.findings().stream().anyMatch(finding -> finding.status() == Status.BROKEN);
        assertThat(exitCode)
                .as(output)
                .isEqualTo(broken ? 1 : report.voidCauses().isEmpty() ? 0 : 3);
        if (report.voidCauses().isEmpty()) {
            assertThat(report.promises()).as(output).doesNotContainValue(Status.NOT_RUN);
        }
    }

    private void assertUnproven(String cause) throws IOException {
        Shell.Result check = Shell.tallowpay("check", out());
        assertThat(check.exitCode()).as(check.out()).isEqualTo(3);
        assertThat(check.out()).contains(cause);
        assertThat(report().at("/promises/amplification").asText()).isEqualTo("not_run");
        assertThat(report().at("/promises/no_expired_work").asText()).isEqualTo("not_run");
    }
}
