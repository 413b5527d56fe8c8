package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.store.api.v4.FeedQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** More seeds: {@code -Dsim.seeds=100}, and shorter ones with {@code -Dsim.steps=300}. To replay one: {@code -Dsim.seeds=1 -Dsim.first=4711}. */
class FeedSimulationTest {
    private static final int STEPS = Integer.getInteger("sim.steps", 1_500);

    @TempDir
    Path folder;

    static LongStream seeds() {
        long first = Long.getLong("sim.first", 1);
        return LongStream.range(first, first + Long.getLong("sim.seeds", 4));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void readersGetEveryEventInOrderOrAreToldOfALoss(long seed) throws IOException {
        boolean losses = seed % 3 != 0;
        try (var simulation = new FeedSimulation(seed, folder, UnaryOperator.identity())) {
            simulation.run(STEPS, losses);
            assertThat(simulation.sum(judge -> judge.cursorsLost + judge.cursorsKept) > 0)
                    .isEqualTo(losses);
        }
    }

    static LongStream shortSeeds() {
        long first = Long.getLong("sim.first", 1);
        return LongStream.range(first, first + Long.getLong("sim.seeds", 12));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("shortSeeds")
    void soTheyDoAfterARestoreAndARemoval(long seed) throws IOException {
        try (var simulation = new FeedSimulation(seed, folder, UnaryOperator.identity())) {
            simulation.run(40, false);
            simulation.restoreAndRemoveAShard();
        }
    }

    @Test
    void itFindsACursorThatIsNotChecked() {
        assertThatThrownBy(() -> run(query -> {
                    query.getTrackBuilder().clearWitness().clearDelivered();
                    return query;
                }))
                .hasMessageContaining("a loss is told before the end");
    }

    @Test
    void itFindsASkippedMillisecond() {
        assertThatThrownBy(() -> run(query -> {
                    query.getTrackBuilder()
                            .getStrandsBuilderList()
                            .forEach(strand -> strand.setFromMs(strand.getFromMs() + 1));
                    return query;
                }))
                .hasMessageContaining("the end has all earlier events");
    }

    private void run(UnaryOperator<FeedQuery.Builder> planted) throws IOException {
        try (var simulation = new FeedSimulation(1, folder, planted)) {
            simulation.run(STEPS, true);
        }
    }
}
