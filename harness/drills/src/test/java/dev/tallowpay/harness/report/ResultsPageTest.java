package dev.tallowpay.harness.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultsPageTest {
    private static final String SETTING = """
            "nodes": {"gateway": 2, "pricing": 4, "ledger": 3, "store": 6}, "machines": [{"cores": 8, "cpu": "Test CPU"}]""";

    @TempDir
    Path dir;

    @Test
    void everyRunIsCountedAndTheWorstValidOneShown() throws IOException {
        drill("a", "stall|<b>", "coordinated", "pass", 3);
        drill("b", "stall|<b>", "coordinated", "fail", 7);
        drill("c", "stall|<b>", "coordinated", "void", 99);

        assertThat(ResultsPage.of(List.of(dir, dir.resolve("a")), "this build"))
                .contains("this build", "Test CPU", "fail: amplification (1.3)", "void: the generator lagged")
                .contains("| stall\\|\\<b\\> | 2/4/3/6 on 8 cores | 1 of 3, 1 void | 3,000 to 7,000 | 0.1 s | 7.0 s |")
                .doesNotContain("99,000", dir.toString(), "## Capacity");
    }

    @Test
    void eachCommandsResultsGoToTheirOwnSection() throws IOException {
        drill("compare/coordinated", "crowd", "coordinated", "pass", 3);
        drill("compare/waiting", "crowd", "waiting", "fail", 4);
        drill("matrix/freeze", "freeze", "coordinated", "pass", 5);
        write("matrix/freeze/rows.json", """
                [{"name": "freeze-ledger-4s", "verdict": "pass", "cells": [], "remarks": []},
                 {"name": "chaos-1", "verdict": "fail", "cells": [], "remarks": ["recovery"]}]""");
        write("one/report.json", """
                {"verdict": "pass", "streams": ["checkout"], "offered_per_s": 150000, "trials": [], %s}""".formatted(SETTING));
        write("joint/report.json", """
                {"verdict": "pass", "scenario": "capacity", "streams": ["retail"], %s}""".formatted(SETTING));
        write("joint/capacity.json", "{\"offered_per_s\": 400000, \"trials\": []}");

        assertThat(ResultsPage.of(List.of(dir), "this build"))
                .containsSubsequence("## Capacity", "| checkout |", "150,000", "| retail |", "400,000")
                .containsSubsequence("### crowd", "| coordinated | 1 of 1", "| waiting | 0 of 1", "amplification |")
                .containsSubsequence("held in 1 of 2 cases", "| chaos-1 |")
                .doesNotContain("## Drills");
    }

    @Test
    void aFolderWithoutReportsIsAMistake() {
        assertThatThrownBy(() -> ResultsPage.of(List.of(dir), "")).hasMessageContaining("no report.json");
    }

    private void drill(String folder, String scenario, String policy, String verdict, int figure) throws IOException {
        write(folder + "/report.json", """
                {"verdict": "%s", "void_causes": ["the generator lagged"], "scenario": "%s", "policy": "%s", %s,
                 "offered_per_s": %s000, "amplification": {"store": 1.1}, "promises": {"amplification": "%s"},
                 "faults": [{"recovery_s": 0.1, "wait_p99_s": %5$s, "populations": {}}],
                 "findings": [{"name": "amplification", "status": "%6$s", "measured": "1.3"}]}
                """.formatted(
                        verdict, scenario, policy, SETTING, figure, verdict.equals("fail") ? "broken" : "held"));
    }

    private void write(String name, String text) throws IOException {
        Path file = dir.resolve(name);
        Files.createDirectories(file.resolveSibling(""));
        Files.writeString(file, text);
    }
}
