package dev.tallowpay.harness.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.layout.FirstLayout;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.harness.faults.FaultPlan;
import dev.tallowpay.harness.load.Arrivals;
import dev.tallowpay.harness.load.Rate;
import dev.tallowpay.harness.matrix.Case;
import dev.tallowpay.harness.matrix.Chain;
import dev.tallowpay.store.api.Placement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioReaderTest {
    private static final String LOAD = "streams: {all: {rate: 70%}}\n";

    @TempDir
    Path folder;

    @Test
    void everyShippedScenarioIsListedAndValid() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src/main/resources/scenarios"))) {
            assertThat(files.map(file -> file.getFileName().toString().replace(".yaml", "")))
                    .containsExactlyInAnyOrderElementsOf(ScenarioReader.SHIPPED);
        }
        for (String name : ScenarioReader.SHIPPED) {
            assertThat(ScenarioReader.read(name, null, 1, false)
                            .workload()
                            .apply(50_000)
                            .streams())
                    .isNotEmpty();
        }
    }

    @Test
    void everyCaseOfTheMatrixIsAValidScenario() throws IOException {
        for (Chain chain : Chain.of(Case.all(), 12)) {
            assertThat(read(chain.scenario()).faults())
                    .hasSizeGreaterThanOrEqualTo(chain.cases().size());
        }
    }

    @Test
    void sharesOfCapacityBecomeRates() throws IOException {
        Scenario scenario = read(LOAD + "duration: 5s\nthresholds: [{metric: goodput_per_s, min: 50%}]");

        assertThat(scenario.needsCapacity()).isTrue();
        assertThat(scenario.workload().apply(2_000).streams().getFirst().arrivals())
                .isEqualTo(new Arrivals.Poisson(Rate.steady(1_400)));
        assertThat(scenario.thresholds().apply(2_000).getFirst().min()).isEqualTo(1_000);
        assertThat(read("streams: {all: {rate: 300}}\nduration: 5s").needsCapacity())
                .isFalse();
    }

    @Test
    void aShareMayBeAPercentage() throws IOException {
        Scenario scenario = read(LOAD + "duration: 5s\nthresholds: [{metric: good_share, min: 99.5%, max: 1}]");

        assertThat(scenario.thresholds().apply(1).getFirst().min()).isEqualTo(0.995);
    }

    @Test
    void pulsesAreSpelledOutAndTheRunOutlastsThem() throws IOException {
        Scenario scenario = read(LOAD
                + "faults: [{kind: freeze, target: {tier: ledger}, at: 5s, for: 1s, repeat: {times: 3, every: 4s}}]");

        assertThat(scenario.faults())
                .extracting(fault -> fault.at().toSeconds())
                .containsExactly(5L, 9L, 13L);
        assertThat(scenario.duration()).isEqualTo(Duration.ofSeconds(14 + 30));
    }

    @Test
    void anOwnerSelectsTheGroupThatHoldsItsKeys() throws IOException {
        Scenario scenario = read(LOAD + "faults: [{kind: crash, target: {owner: 'shopper:zoë'}, at: 5s, for: ever}]");

        assertThat(scenario.faults().getFirst().target().candidates(FirstLayout.slots(scenario.topology())))
                .hasSize(3)
                .extracting(Slot::group)
                .containsOnly(new Placement(2).shardOf("shopper:zoë"));
    }

    @Test
    void readsCrlfAByteOrderMarkCommentsAndAnyNames() throws IOException {
        Scenario scenario = read("\uFEFF# été\r\nduration: 5s\r\nstreams:\r\n  買い物: {rate: 10} # few\r\n");

        assertThat(scenario.workload().apply(1).streams().getFirst().name()).isEqualTo("買い物");
    }

    @Test
    void chaosFollowsItsSeedAndStaysWithinItsStorms() throws IOException {
        Set<List<FaultPlan>> draws = new HashSet<>();
        for (int seed = 1; seed <= 50; seed++) {
            List<FaultPlan> faults =
                    ScenarioReader.read("chaos", null, seed, false).faults();
            assertThat(faults)
                    .hasSize(3)
                    .isEqualTo(ScenarioReader.read("chaos", null, seed, false).faults());
            assertThat(faults)
                    .allMatch(
                            fault -> fault.at().toSeconds() >= 5 && fault.end().toSeconds() < 15);
            draws.add(faults);
        }
        assertThat(draws).hasSize(50);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            faults: [{kind: melt, target: {}, at: 5s, for: 1s}] | expected one of freeze, crash
            faults: [{kind: freeze, target: {}, at: 5, for: 1s}] | a time with a unit
            faults: [{kind: freeze, target: {}, at: 0s, for: 1s}] | time for a baseline
            faults: [{kind: freeze, target: {}, at: 5s}] | 'for' is missing
            faults: [{kind: freeze, target: {name: ledger-9}, at: 5s, for: 1s}] | has no node 'ledger-9'
            faults: [{kind: freeze, target: {tier: ledger, role: leader}, at: 5s, for: 1s}] | matches no node
            faults: [{kind: freeze, target: {tier: ledger, count: 4}, at: 5s, for: 1s}] | matches only 3 nodes
            faults: [{kind: freeze, target: {}, at: 5s, for: 1s, delay: 1s}] | does not apply to freeze
            faults: [{kind: full_disk, target: {tier: ledger}, at: 5s, for: 1s}] | only store nodes have a disk
            faults: [{kind: drop, target: {tier: ledger}, peer: clients, at: 5s, for: 1s}] | only to gateways
            faults: [{kind: crash, target: {}, at: 5s, for: 3s, repeat: {times: 2, every: 1s}}] | longer than the fault
            faults: [{kind: crash, target: {}, at: 25s, for: 1s}] | must be from 38.0s
            thresholds: [{metric: p99_ms}] | needs a min or a max
            thresholds: [{metric: p99_ms, max: 5, stream: none}] | there is no 'none'
            thresholds: [{metric: p99_ms, max: 5, from: 40s}] | within the run
            populations: {few: {devices: 0}} | devices must be between
            thresholds: [{metric: good_share, min: 99}] | a share from 0 to 1, or from 0% to 100%
            thresholds: [{metric: p99_ms, min: 9, max: 5}] | the min is above the max
            thresholds: [{metric: restarts, max: 0}] | only in a scenario with a supervisor
            thresholds: [{metric: recovery_s, max: 1}] | only in a scenario with a fault
            thresholds: [{metric: memory_growth, max: 1, from: 2s}] | does not apply to memory_growth
            faults: [{kind: apply, nodes: {store: 7}, at: 5s, for: 9s}] | groups of 3
            faults: [{kind: replace, target: {tier: ledger}, at: 5s, for: 9s}] | only store nodes have a disk
            faults: [{kind: drain, target: {tier: ledger}, at: 5s, for: 9s}] | unknown key 'tier'
            faults: [{kind: drop, target: {tier: ledger}, peer: {name: ledger-0}, at: 5s, for: 1s}] | no link lies
            faults: [{kind: clock_step, step: 0s, target: {}, at: 5s, for: 1s}] | must not be zero
            populations: {far: {latency: 1s}} | no answer can arrive
            retry_share: {ledger: 5} | from 0 to 0.1666, found
            topology: enormous | enormous
            fault: [] | unknown key 'fault'
            """)
    void aMistakeGetsItsLineAndCause(String mistake, String cause) {
        // The duration shares the mistake's line, so that a clash between the two has the same one.
        assertThatThrownBy(() -> read("{" + LOAD.strip() + ",\n\n duration: 30s, " + mistake + "}"))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("scenario.yaml:3: ")
                .hasMessageContaining(cause);
    }

    @Test
    void aMistakeIsPlacedOnce() {
        assertThatThrownBy(() -> read(LOAD + "topology:"))
                .hasMessage(folder.resolve("scenario.yaml") + ":2: topology: has no value");
    }

    @Test
    void severalMachinesLeaveTheirNetworkAlone() throws IOException {
        String fault = LOAD + "faults: [{kind: drop, target: {zone: 0}, at: 5s, for: 1s%s}]";

        assertThatThrownBy(() -> ScenarioReader.read(write(fault.replace("%s}", "}")), null, 1, true))
                .hasMessageContaining("external: true");
        assertThat(ScenarioReader.read(write(fault.replace("%s}", ", external: true}")), null, 1, true)
                        .needsPrivateNetwork())
                .isFalse();
    }

    private Scenario read(String text) throws IOException {
        return ScenarioReader.read(write(text), null, 1, false);
    }

    private String write(String text) throws IOException {
        return Files.writeString(folder.resolve("scenario.yaml"), text).toString();
    }

    @Test
    void onlySharesOfCapacityCanMakeAnOverload() throws IOException {
        assertThat(ScenarioReader.overloads("overload")).isTrue();
        assertThat(ScenarioReader.overloads("flash-crowd")).isTrue();
        assertThat(ScenarioReader.overloads("checkout")).isFalse();
        assertThat(ScenarioReader.overloads("peak")).isFalse();
    }
}
