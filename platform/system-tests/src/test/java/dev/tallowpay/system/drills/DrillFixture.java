package dev.tallowpay.system.drills;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallowpay.harness.history.Json;
import dev.tallowpay.system.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs drills at a load that two cores can carry. */
@Timeout(400)
@Tag("drill")
abstract class DrillFixture {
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

    void assertAllFivePromisesHold(String faults) throws IOException {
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

    static void skipIfUnsupported(Shell.Result drill) {
        assumeFalse(
                System.getenv("TALLOWPAY_REQUIRE_TOOLS") == null && drill.err().contains("faults need"), drill.err());
    }

    List<String> nodesLeft() {
        return ProcessHandle.allProcesses()
                .map(DrillFixture::commandLine)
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

    Path scenario(String faults) throws IOException {
        return Files.writeString(folder.resolve("scenario.yaml"), load() + "faults:\n" + faults);
    }

    String load() {
        return LOAD;
    }

    JsonNode report() throws IOException {
        return Json.read(out().resolve("report.json"), JsonNode.class);
    }

    Path out() {
        return folder.resolve("out");
    }
}
