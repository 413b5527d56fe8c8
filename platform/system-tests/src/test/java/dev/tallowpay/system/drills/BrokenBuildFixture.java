package dev.tallowpay.system.drills;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.check.Status;
import dev.tallowpay.harness.history.Json;
import dev.tallowpay.system.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** The checker can fail: for each promise, a real drill catches a build that was broken on purpose. */
@Tag("drill")
abstract class BrokenBuildFixture {
    static final String LEDGER_STALL = "kind: freeze, target: {tier: ledger}, for: 4s";

    @TempDir
    Path dir;

    void assertCaught(String policy, String promise, String duration, String fault) throws IOException {
        assertCaught(policy, promise, """
                topology: tiny
                warm_up: 6s
                duration: %s
                streams:
                  checkouts: {mix: checkout, rate: 500, keys: {replayed: 0.01}}
                faults:
                  - {id: fault, at: 3s, %s}
                """.formatted(duration, fault));
    }

    void assertCaught(String policy, String promise, String text) throws IOException {
        Path scenario = Files.writeString(dir.resolve("scenario.yaml"), text);
        Path out = dir.resolve("out");

        Shell.Result drill = Shell.tallowpay("drill", scenario, "--out", out, "--policy", policy);

        assertThat(drill.exitCode())
                .as("exit code after:%n%s%n%s", drill.out(), drill.err())
                .isEqualTo(1);
        assertThat(Json.read(out.resolve("report.json"), Report.class).promises())
                .as(drill.out())
                .containsEntry(promise, Status.BROKEN);
        assertThat(out.resolve("report.html")).content().contains("badge broken", "--policy " + policy);
    }
}
