package dev.tallowpay.store.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.store.api.Advance;
import dev.tallowpay.store.api.ShipmentReceipt;
import dev.tallowpay.store.api.StoreRequest;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** More seeds: {@code -Dmoves.seeds=500}. One again: {@code -Dmoves.seeds=1 -Dmoves.first=4711}. */
class MoveSimulationTest {
    static LongStream seeds() {
        long first = Long.getLong("moves.first", 1);
        return LongStream.range(first, first + Long.getLong("moves.seeds", 6));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void callersCannotTellThatSlotsMove(long seed) throws IOException {
        try (MoveSimulation simulation = new MoveSimulation(seed, UnaryOperator.identity())) {
            assertThat(simulation.run()).as("grants").isPositive();
        }
    }

    /** As if a source took a frozen slice back when its relay was lost, without having heard from the target. */
    @Test
    void findsASliceThatOpensAgainWithoutAFence() {
        Map<Integer, Long> attempts = new HashMap<>();
        assertACallerIsWronged(request -> {
            ShipmentReceipt receipt = request.getAdvance().getReceipt();
            if (!request.hasAdvance() || receipt.getCopy() != 0) {
                attempts.put(receipt.getTarget(), receipt.getAttempt());
                return request;
            }
            ShipmentReceipt.Builder forged =
                    receipt.toBuilder().setTarget(3).setAttempt(attempts.getOrDefault(3, 0L) + 1);
            return StoreRequest.newBuilder()
                    .setAdvance(Advance.newBuilder().setReceipt(forged))
                    .build();
        });
    }

    /** As if a slice were granted as of the last shipment before it was frozen. */
    @Test
    void findsAGrantWithoutTheLastChanges() {
        assertACallerIsWronged(request -> request.getShipment().getGranted().isEmpty()
                ? request
                : StoreRequest.newBuilder()
                        .setShipment(request.getShipment().toBuilder().clearFacts())
                        .build());
    }

    private static void assertACallerIsWronged(UnaryOperator<StoreRequest> bug) {
        assertThatThrownBy(() -> {
                    for (long seed = 1; seed <= 20; seed++) {
                        try (MoveSimulation simulation = new MoveSimulation(seed, bug)) {
                            simulation.run();
                        }
                    }
                })
                .isInstanceOf(AssertionError.class)
                .hasStackTraceContaining(MoveCallers.class.getName());
    }
}
