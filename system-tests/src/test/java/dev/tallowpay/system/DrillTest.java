package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallowpay.harness.history.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixed part of the fault matrix: every kind of fault once, at a load that two cores can carry. */
@Timeout(400)
class DrillTest {
    private static final String LOAD = """
            topology: tiny
            warm_up: 8s
            market: {merchants: 20, products_per_merchant: 5}
            populations:
              shoppers: {devices: 5_000, patience: 15s}
            streams:
              checkouts: {mix: checkout, rate: 250}
              carts: {mix: {cart_add: 4, cart_remove: 1}, rate: 50}
            """;

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"""
        - {kind: freeze, target: {tier: ledger}, at: 3s, for: 4s}
        - {kind: clock_step, step: -10m, target: {tier: [pricing, store]}, at: 2s, for: 8s}
        - {kind: cpu_starvation, target: {tier: pricing}, at: 8s, for: 2s}
        - {kind: crash, target: {tier: ledger}, at: 11s, for: 1s}
        """, """
        - {kind: slow_sync, target: {tier: store}, at: 2s, for: 1s}
        - {kind: stalled_sync, target: {role: leader}, at: 4s, for: 2s}
        - {kind: full_disk, target: {role: follower, count: 1}, at: 8s, for: 1s}
        - {kind: power_loss, target: {tier: store}, at: 13s, for: 1s}
        """, """
        - {kind: empty_disk, target: {role: leader}, at: 2s, for: 1s}
        - {kind: old_disk, target: {role: leader}, at: 18s, for: 1s}
        - {kind: rolling_restart, target: {tier: [pricing, ledger]}, at: 22s, for: 2s}
        """, """
        - {kind: delay, delay: 50ms, target: {tier: ledger}, direction: outbound, at: 2s, for: 2s}
        - {kind: reset, target: {tier: pricing}, at: 5s, for: 1s}
        - {kind: hold, target: {tier: ledger}, peer: {tier: store}, at: 7s, for: 3s}
        - {kind: drop, target: {role: leader}, at: 12s, for: 4s}
        """, """
        - {kind: hold, target: {tier: gateway}, peer: clients, at: 2s, for: 3s}
        - {kind: delay, target: {tier: gateway}, peer: clients, at: 9s, for: 4s}
        - {kind: freeze, target: {tier: ledger}, at: 10s, for: 2s}
        """})
    void allFivePromisesHold(String faults) throws IOException {
        Shell.Result drill = Shell.tallowpay("drill", scenario(faults), "--out", out());
        skipIfUnsupported(drill);

        assertThat(drill.ok()).contains("Verdict: pass");
        JsonNode report = report();
        assertThat(report.path("promises"))
                .hasSize(5)
                .allMatch(status -> status.asText().equals("held"));
        assertThat(report.path("faults")).isNotEmpty();
        assertThat(report.at("/background_calls/replication").asLong()).isPositive();
        assertThat(report.at("/background_calls/greetings").isNumber()).isTrue();
        assertThat(out().resolve("report.html")).isNotEmptyFile();
        assertThat(nodesLeft()).isEmpty();

        Shell.tallowpay("check", out()).ok();
        assertThat(report()).isEqualTo(report);
    }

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
    void machinesRunTheirOwnPartsAndCheckMergesThem() throws IOException {
        Path dir = initOnTwoHosts();
        Path scenario = scenario("- {kind: freeze, target: {tier: ledger}, at: 3s, for: 2s}");
        Instant start = Instant.now().plusSeconds(40);

        Stream.of("a", "b")
                .gather(Gatherers.mapConcurrent(
                        2,
                        host -> Shell.tallowpay(
                                "drill",
                                scenario,
                                "--dir",
                                dir,
                                "--host",
                                host,
                                "--start-at",
                                start,
                                "--out",
                                folder.resolve(host))))
                .toList()
                .forEach(Shell.Result::ok);
        Shell.tallowpay("check", folder.resolve("a"), folder.resolve("b"), "--out", out())
                .ok();

        assertThat(report().path("faults"))
                .singleElement()
                .satisfies(fault -> assertThat(fault.path("nodes")).hasSize(2));
        assertThat(report().path("offered_per_s").asDouble()).isBetween(250.0, 350.0);
        assertThat(Shell.tallowpay("check", folder.resolve("a")).exitCode())
                .as("half a record")
                .isEqualTo(2);
    }

    @Test
    void machinesSearchForCapacityTogether() throws IOException {
        Path dir = initOnTwoHosts();
        Path ownDisk = Files.createDirectory(folder.resolve("own-disk"));
        Files.createSymbolicLink(dir.resolve("store-0"), ownDisk);

        Stream.of("a", "b")
                .gather(Gatherers.mapConcurrent(
                        2,
                        host -> Shell.tallowpay(
                                "capacity", "--hold", 1, "--dir", dir, "--host", host, "--out", folder.resolve(host))))
                .toList()
                .forEach(result -> assertThat(result.err()).contains("2,000/s for", "all machines have audited"));

        assertThat(ownDisk.resolve("state")).isNotEmptyDirectory();
        assertThat(folder.resolve("a/capacity.json")).hasSameTextualContentAs(folder.resolve("b/capacity.json"));
        Shell.tallowpay("check", folder.resolve("a"), folder.resolve("b"), "--out", out());
        assertThat(report().at("/promises/durable_once").asText()).isEqualTo("held");
    }

    private Path initOnTwoHosts() throws IOException {
        Path topology = Files.writeString(folder.resolve("hosts.yaml"), """
                {opening_credit: 100_000_000, gateway: 1, pricing: 1, ledger: 2, store: 3, base_port: %d, hosts: {
                  a: 127.0.7.1, b: {address: 127.0.7.2, tiers: [ledger]}}}
                """.formatted(
                        10_000 + ProcessHandle.current().pid() % 200 * 20));
        Path dir = folder.resolve("secrets");
        Shell.tallowpay("init", "--dir", dir, "--topology", topology).ok();
        return dir;
    }

    private static void skipIfUnsupported(Shell.Result drill) {
        assumeFalse(
                System.getenv("TALLOWPAY_REQUIRE_TOOLS") == null && drill.err().contains("faults need"), drill.err());
    }

    private List<String> nodesLeft() {
        return ProcessHandle.allProcesses()
                .map(DrillTest::commandLine)
                .filter(command -> command.contains(out().resolve("part-0").toString()))
                .toList();
    }

    /** ProcessHandle cuts a command line short. */
    private static String commandLine(ProcessHandle process) {
        try {
            return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"));
        } catch (IOException gone) {
            return "";
        }
    }

    private Path scenario(String faults) throws IOException {
        return Files.writeString(folder.resolve("scenario.yaml"), LOAD + "faults:\n" + faults);
    }

    private JsonNode report() throws IOException {
        return Json.read(out().resolve("report.json"), JsonNode.class);
    }

    private Path out() {
        return folder.resolve("out");
    }
}
