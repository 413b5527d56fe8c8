package dev.tallowpay.system.drills;

import dev.tallowpay.system.Shell;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Builds that break a promise about money or stock. */
class BrokenMoneyTest extends BrokenBuildFixture {
    @Test
    void acknowledgingBeforeTheSyncLosesWritesWithThePower() throws IOException {
        Shell.require("cc");
        assertCaught(
                "broken-ack-before-sync", "durable_once", "20s", "kind: power_loss, target: {tier: store}, for: 1s");
    }

    @Test
    void skippingTheKeyCheckChargesTwice() throws IOException {
        assertCaught("broken-no-key-check", "durable_once", "19s", LEDGER_STALL);
    }

    @Test
    void callingATimeoutRefusedIsProvedWrongByALateCommit() throws IOException {
        Shell.require("cc");
        assertCaught(
                "broken-timeout-refused", "refusal_final", "19s", "kind: stalled_sync, target: {tier: store}, for: 4s");
    }

    @Test
    void freeingStockByATimerOversells() throws IOException {
        assertCaught("broken-stock-timer", "durable_once", """
                topology: small
                warm_up: 6s
                duration: 21s
                market: {merchants: 10, stock: 100_000}
                streams:
                  crowd: {mix: {limited_checkout: 1}, rate: 500}
                faults:
                  - {id: fault, at: 3s, kind: freeze, target: {group: 0}, for: 6s}
                """);
    }
}
