package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InnerBudgetTest {
    @ParameterizedTest
    @CsvSource({"200,0.1666,50", "6,0.1666,99", "6,0,0"})
    void whileTheRoomIsTakenOnlyAHundredthOfTheCallsAreRetries(int callsPerRetry, double share, int passing) {
        var budget = new InnerBudget(() -> 0);
        int passed = 0;
        for (int call = 1; call <= 10_000; call++) {
            budget.admits(false, false, share, true);
            passed += call % callsPerRetry == 0 && budget.admits(true, false, share, true) ? 1 : 0;
        }
        assertThat(passed).isEqualTo(passing);
    }
}
