package dev.tallowpay.system.drills;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Every kind of fault of the network, once. The callers' link has harness/finds/load-faults-on-callers-link-fail-by-chance. */
class NetworkFaultsTest extends DrillFixture {
    @Test
    void allFivePromisesHold() throws IOException {
        assertAllFivePromisesHold("""
                - {kind: delay, delay: 50ms, target: {tier: ledger}, direction: outbound, at: 2s, for: 2s}
                - {kind: reset, target: {tier: pricing}, at: 5s, for: 1s}
                - {kind: hold, target: {tier: ledger}, peer: {tier: store}, at: 7s, for: 3s}
                - {kind: drop, target: {role: leader}, at: 12s, for: 4s}
                """);
    }
}
