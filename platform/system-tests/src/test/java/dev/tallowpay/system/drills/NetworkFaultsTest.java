package dev.tallowpay.system.drills;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every kind of fault of the network, once. */
class NetworkFaultsTest extends DrillFixture {
    @ParameterizedTest
    @ValueSource(strings = {"""
        - {kind: delay, delay: 50ms, target: {tier: ledger}, direction: outbound, at: 2s, for: 2s}
        - {kind: reset, target: {tier: pricing}, at: 5s, for: 1s}
        - {kind: hold, target: {tier: ledger}, peer: {tier: store}, at: 7s, for: 3s}
        - {kind: drop, target: {role: leader}, at: 12s, for: 4s}
        """, """
        - {kind: hold, target: {tier: gateway}, peer: clients, at: 2s, for: 3s}
        - {kind: delay, target: {tier: gateway}, peer: clients, at: 9s, for: 4s}
        - {kind: freeze, target: {tier: ledger}, at: 10s, for: 2s}
        """})
    void allFivePromisesHold(String faults) throws IOException {
        assertAllFivePromisesHold(faults);
    }
}
