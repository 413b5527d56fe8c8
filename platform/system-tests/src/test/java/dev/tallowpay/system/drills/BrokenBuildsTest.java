package dev.tallowpay.system.drills;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Builds that break a promise about overload. */
class BrokenBuildsTest extends BrokenBuildFixture {
    @Test
    void retryingInAnInnerTierMultipliesTheLoad() throws IOException {
        assertCaught("broken-inner-retry", "amplification", "19s", LEDGER_STALL);
    }

    @Test
    void relativeDeadlinesComeBackToLifeAfterAFreeze() throws IOException {
        assertCaught("broken-relative-deadlines", "no_expired_work", "19s", LEDGER_STALL);
    }

    @Test
    void aBreakerThatStaysOpenOutlastsTheFault() throws IOException {
        assertCaught("broken-slow-breaker", "recovery", "34s", LEDGER_STALL);
    }
}
