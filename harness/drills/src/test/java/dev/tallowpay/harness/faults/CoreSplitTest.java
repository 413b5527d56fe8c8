package dev.tallowpay.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CoreSplitTest {
    @Test
    void theGeneratorGetsTheLastQuarterOfTheAllowedCores() {
        assertThat(CoreSplit.of("2-5,8,10-12", 8, false))
                .isEqualTo(new CoreSplit(List.of(2, 3, 4, 5, 8, 10), List.of(11, 12)));
    }

    @Test
    void anOverloadNeedsMore() {
        assertThat(CoreSplit.of("0-7", 8, true).generator()).containsExactly(5, 6, 7);
    }

    @Test
    void fewCoresOrAQuotaAreShared() {
        assertThat(CoreSplit.of("0-6", 7, false).nodePrefix()).isEmpty();
        assertThat(CoreSplit.of("0-63", 16, false).nodePrefix()).isEmpty();
    }
}
