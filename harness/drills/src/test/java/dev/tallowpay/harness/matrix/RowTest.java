package dev.tallowpay.harness.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.check.Report.Verdict;
import dev.tallowpay.harness.history.Json;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which case of a chain a failure is laid to. The two cases start at 5 s and 38 s. */
class RowTest {
    private static final Chain CHAIN =
            new Chain(List.of(new Case("chaos-1", true, "", 10, 15), new Case("chaos-10", true, "", 10, 15)));

    @Test
    void aSlowRecoveryFailsItsOwnCase() throws IOException {
        assertThat(verdicts("recovery", "chaos-10-store-crash: the p99 of refusals was 120.0 ms", 1.1, ""))
                .containsExactly(Verdict.PASS, Verdict.FAIL);
    }

    @Test
    void amplificationFailsTheCaseInWhoseTimeItFell() throws IOException {
        assertThat(verdicts("amplification", "store: too many", 1.21, "")).containsExactly(Verdict.PASS, Verdict.FAIL);
    }

    @Test
    void aFailureThatNamesNoCaseFailsThemAll() throws IOException {
        assertThat(verdicts("durable_once", "an acknowledged write is missing", 1.1, ""))
                .containsOnly(Verdict.FAIL);
        assertThat(verdicts("recovery", "a refusal had no hint", 1.1, "")).containsOnly(Verdict.FAIL);
    }

    @Test
    void aMissedFaultVoidsItsOwnCaseAndALaggingGeneratorAll() throws IOException {
        assertThat(verdicts("amplification", "", 1.1, "\"fault 'chaos-1-store-crash' did not take hold\""))
                .containsExactly(Verdict.VOID, Verdict.PASS);
        assertThat(verdicts("amplification", "", 1.1, "\"the generator lagged: by 900 ms\""))
                .containsOnly(Verdict.VOID);
    }

    @Test
    void aLostWriteFailsEvenAVoidRun() throws IOException {
        assertThat(verdicts("durable_once", "a write is missing", 1.1, "\"the generator lagged: by 900 ms\""))
                .containsOnly(Verdict.FAIL);
    }

    private static List<Verdict> verdicts(String broken, String evidence, double lateAmplification, String voidCause)
            throws IOException {
        Report report =
                Json.MAPPER.readValue("""
                {"void_causes": [%s],
                 "findings": [{"name": "%s", "status": "broken", "evidence": ["%s"]}],
                 "faults": [{"id": "chaos-1-store-crash", "recovery_s": 1}, {"id": "chaos-10-store-crash", "recovery_s": 1}],
                 "series": {"step_s": 10, "amplification": {"store": [1, 1, 1, 1, 1, %s]}}}
                """.formatted(voidCause, broken, evidence, lateAmplification), Report.class);
        return List.of(
                Row.of(CHAIN, 0, report).verdict(), Row.of(CHAIN, 1, report).verdict());
    }
}
