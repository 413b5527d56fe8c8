package dev.tallowpay.store.trust;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.raft.sim.Mutant;
import dev.tallowpay.store.trust.RecoverySimulation.End;
import dev.tallowpay.store.trust.RecoverySimulation.Result;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Choose seeds with {@code -Dsim.first=N -Dsim.seeds=COUNT}. With {@code -Dsim.trace=true} a run prints what happens. */
@Tag("simulation")
class RecoverySimulationTest {
    private static final long FIRST = Long.getLong("sim.first", 0);
    private static final long SEEDS = Long.getLong("sim.seeds", 600);

    /** A search ends at its first failure. */
    private static final long SEEDS_FOR_A_BUG = 5_000;

    @Test
    void aLossThatAWitnessKnowsStopsTheGroupAndNothingElseDoes() {
        List<Result> results = onFourThreads(() -> LongStream.range(FIRST, FIRST + SEEDS)
                .parallel()
                .mapToObj(RecoverySimulationTest::run)
                .toList());

        if (SEEDS >= 100) {
            assertThat(results).filteredOn(run -> run.acceptances() > 0).hasSizeGreaterThan((int) SEEDS / 3);
            assertThat(results).filteredOn(run -> run.end() == End.BLOCKED).hasSizeLessThan((int) SEEDS / 50);
        }
    }

    @ParameterizedTest
    @MethodSource
    void plantedBugsAreFound(Mutant mutant, @TempDir Path scratch) {
        onFourThreads(() -> {
            mutant.assertFoundBy(
                    RecoverySimulation.class,
                    LongStream.range(0, SEEDS_FOR_A_BUG),
                    Path.of("src/main/java/dev/tallowpay/store/trust"),
                    scratch);
            return mutant;
        });
    }

    static List<Mutant> plantedBugsAreFound() {
        return List.of(
                new Mutant("two starts raise no doubt", "Restarts", "distinct().count() > 1", "distinct().count() > 2"),
                new Mutant("any leader ends a doubt", "Restarts", "&& !message.getDoubt()\n", "\n"),
                new Mutant(
                        "the control group's mark is not looked up",
                        "MarkCheck",
                        "watermark.hear(entry(mark.getLastWrite()));",
                        ""),
                new Mutant("a cold start does without the archive", "MarkCheck", "? word.getMarkFromDisk()", "? false"),
                new Mutant(
                        "the control group vouches for a mark from its disk",
                        "../../../../../../../../control/src/main/java/dev/tallowpay/control/leader/Leadership",
                        "!witnessed().contains(own)",
                        "false"),
                new Mutant(
                        "peers' watermarks are not heard",
                        "Trust",
                        "message.getWritesList().forEach(write -> watermark.hear(EntryId.of(write)));",
                        ""),
                new Mutant(
                        "a leader behind a witness leads on",
                        "Trust",
                        "forgottenTerms.deposeIfBehind(host.logEnd());",
                        ""),
                new Mutant(
                        "a history that has overtaken a loss hides it",
                        "Watermark",
                        "return !sought.isEmpty() && sought.stream().anyMatch(this::excludes);",
                        "return false;"),
                new Mutant(
                        "an accepted loss comes back",
                        "Watermark",
                        "ForgottenTerms.acceptedBetween(write.term(), latest().term()) || ",
                        ""));
    }

    /** Other tests of this module run meanwhile, on real clocks. */
    private static <T> T onFourThreads(Callable<T> work) {
        try (ForkJoinPool pool = new ForkJoinPool(4)) {
            return pool.submit(work).join();
        }
    }

    private static Result run(long seed) {
        try {
            return new RecoverySimulation(seed).run();
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("replay with -Dsim.first=%s -Dsim.seeds=1 -Dsim.trace=true".formatted(seed), e);
        }
    }
}
