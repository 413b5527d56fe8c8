package dev.tallowpay.store.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.tallowpay.raft.sim.Mutant;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.ShipmentReceipt;
import dev.tallowpay.store.format.KnownCommands;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** More seeds: {@code -Dmoves.seeds=500}. One again: {@code -Dmoves.seeds=1 -Dmoves.first=4711}. */
class MoveSimulationTest {
    static LongStream seeds() {
        long first = Long.getLong("moves.first", 1);
        return LongStream.range(first, first + Long.getLong("moves.seeds", 6));
    }

    /** A cluster stays in an earlier format until its rolling upgrade has ended. */
    static Stream<Arguments> seedsInEachFormat() {
        return IntStream.rangeClosed(KnownCommands.BASE_FORMAT, KnownCommands.NEWEST_FORMAT)
                .boxed()
                .flatMap(format -> seeds().mapToObj(seed -> Arguments.of(seed, format)));
    }

    @ParameterizedTest(name = "seed {0}, format {1}")
    @MethodSource("seedsInEachFormat")
    void callersCannotTellThatSlotsMove(long seed, int format) throws IOException {
        try (MoveSimulation simulation = new MoveSimulation(seed, UnaryOperator.identity(), format)) {
            assertThat(simulation.run()).as("grants").isPositive();
        }
    }

    @ParameterizedTest(name = "seed {0}, format {1}")
    @MethodSource("seedsInEachFormat")
    void norThatCopiesBreakAsTheyAreGranted(long seed, int format) throws IOException {
        assertThat(failureOf(seed, format)).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("bugs")
    void findsAPlantedBugInTheSameSeeds(Mutant mutant, @TempDir Path scratch) throws Exception {
        mutant.assertFoundBy(
                MoveSimulationTest.class, seeds(), Path.of("src/main/java/dev/tallowpay/store/moves"), scratch);
    }

    static List<Mutant> bugs() {
        return List.of(
                new Mutant("a broken copy's rows stay", "Unloading", "keys.forEach(rows::delete);", ""),
                new Mutant(
                        "a slice is granted before its history is sealed",
                        "Moves",
                        "unloading.sealWhatIsNotOpen();",
                        ""),
                new Mutant(
                        "a shipment of an earlier attempt is taken",
                        "Imports",
                        "shipment.getAttempt() == copy.getAttempt()",
                        "true"),
                new Mutant(
                        "a cut ignores the attempt", "Holdings", "other == target && itsAttempt > attempt", "false"));
    }

    /** Also for {@link Mutant}, which calls it in another class loader. */
    static String failureOf(long seed) throws IOException {
        return failureOf(seed, KnownCommands.NEWEST_FORMAT);
    }

    private static String failureOf(long seed, int format) throws IOException {
        try (MoveSimulation simulation = new MoveSimulation(seed, UnaryOperator.identity(), format)) {
            simulation.runBreakingCopies(4);
            return "";
        } catch (AssertionError | UncheckedIOException e) {
            return e.toString();
        }
    }

    /** As if a source took a frozen slice back when its relay was lost, without having heard from the target. */
    @Test
    void findsASliceThatOpensAgainWithoutAFence() throws IOException {
        Map<Integer, Long> attempts = new HashMap<>();
        assertACallerIsWronged(request -> {
            ShipmentReceipt receipt = request.getCommand().getMove().getAdvance();
            if (!request.getCommand().getMove().hasAdvance() || receipt.getCopy() != 0) {
                attempts.put(receipt.getTarget(), receipt.getAttempt());
                return request;
            }
            ShipmentReceipt.Builder forged =
                    receipt.toBuilder().setTarget(3).setAttempt(attempts.getOrDefault(3, 0L) + 1);
            return Build.step(forged.build());
        });
    }

    /** As if a slice were granted as of the last shipment before it was frozen. */
    @Test
    void findsAGrantWithoutTheLastChanges() throws IOException {
        assertACallerIsWronged(
                request -> request.getCommand().getMove().getTake().getGranted().isEmpty()
                        ? request
                        : Build.step(request.getCommand().getMove().getTake().toBuilder()
                                .clearRows()
                                .build()));
    }

    /** The first seed that fails must do so for a caller, and by the bug alone. */
    private static void assertACallerIsWronged(UnaryOperator<Request> bug) throws IOException {
        for (long seed = 1; seed <= 20; seed++) {
            try (MoveSimulation simulation = new MoveSimulation(seed, bug)) {
                // Or the books may come upon the bug before any caller does.
                simulation.leaveCutsUnchecked();
                simulation.run();
            } catch (AssertionError e) {
                assertThat(e).hasStackTraceContaining(MoveCallers.class.getName());
                try (MoveSimulation sound = new MoveSimulation(seed, UnaryOperator.identity())) {
                    sound.run();
                }
                return;
            }
        }
        fail("no caller was wronged");
    }
}
