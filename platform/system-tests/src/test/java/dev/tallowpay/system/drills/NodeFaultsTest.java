package dev.tallowpay.system.drills;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every kind of fault of a process or a disk, once. */
class NodeFaultsTest extends DrillFixture {
    @ParameterizedTest
    @ValueSource(strings = {"""
        - {kind: freeze, target: {tier: ledger}, at: 3s, for: 4s}
        - {kind: clock_step, step: -10m, target: {tier: [pricing, store]}, at: 2s, for: 8s}
        - {kind: cpu_starvation, target: {tier: pricing}, at: 8s, for: 2s}
        - {kind: crash, target: {tier: ledger}, at: 11s, for: 1s}
        """, """
        - {kind: slow_sync, target: {tier: store}, at: 2s, for: 1s}
        - {kind: stalled_sync, target: {role: leader}, at: 4s, for: 2s}
        - {kind: full_disk, target: {role: follower, count: 1}, at: 8s, for: 1s}
        - {kind: power_loss, target: {tier: store}, at: 13s, for: 1s}
        """, """
        - {kind: empty_disk, target: {role: leader}, at: 2s, for: 1s}
        - {kind: old_disk, target: {role: leader}, at: 18s, for: 1s}
        - {kind: rolling_restart, target: {tier: [pricing, ledger]}, at: 22s, for: 2s}
        """})
    void allFivePromisesHold(String faults) throws IOException {
        assertAllFivePromisesHold(faults);
    }
}
