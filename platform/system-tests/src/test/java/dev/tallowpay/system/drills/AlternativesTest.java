package dev.tallowpay.system.drills;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.check.Status;
import dev.tallowpay.harness.history.Json;
import dev.tallowpay.system.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AlternativesTest {
    @TempDir
    Path dir;

    @Test
    void everyRivalKeepsMoneyRightAndOnlyThoseWithoutDeadlinesStartExpiredWork() throws IOException {
        Path scenario = Files.writeString(dir.resolve("stall.yaml"), """
                topology: tiny
                warm_up: 6s
                duration: 17s
                populations:
                  shoppers: {patience: 10s}
                streams:
                  checkouts: {mix: checkout, rate: 200}
                faults:
                  - {id: stall, kind: freeze, target: {tier: ledger}, at: 2s, for: 3s}
                """);
        Path out = dir.resolve("out");
        List<String> rivals = List.of("naive", "resilience4j", "netflix");

        String table = Shell.tallowpay("compare", scenario, "--out", out, "--policies", String.join(",", rivals))
                .ok();

        for (String rival : rivals) {
            assertThat(Json.read(out.resolve(rival).resolve("report.json"), Report.class)
                            .promises())
                    .as("%s in%n%s", rival, table)
                    .containsEntry("durable_once", Status.HELD)
                    .containsEntry("no_expired_work", rival.equals("netflix") ? Status.HELD : Status.BROKEN);
            assertThat(out.resolve("compare.html")).content().contains("./" + rival + "/report.html");
        }
    }

    @Test
    void anUnknownPolicyIsBadUsageAndTheChoicesAreListed() {
        Shell.Result result = Shell.tallowpay("compare", "ledger-stall", "--out", dir, "--policies", "hystrix");

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.err()).contains("hystrix", "netflix-spread");
    }
}
