package dev.tallowpay.raft.sim;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.LongStream;

/** Which seeds the simulations run. Choose them with {@code -Dsim.first=N -Dsim.seeds=COUNT}. */
final class Seeds {
    private static final long BY_DEFAULT = 1_000;
    static final long FIRST = Long.getLong("sim.first", 0);
    static final long COUNT = Long.getLong("sim.seeds", BY_DEFAULT);

    private Seeds() {}

    /** A planted bug gets no more seeds than the real core. */
    static void mustFind(Mutant mutant, Class<?> simulation, Path scratch)
            throws IOException, ReflectiveOperationException {
        mustFind(mutant, simulation, BY_DEFAULT, scratch);
    }

    static void mustFind(Mutant mutant, Class<?> simulation, long seeds, Path scratch)
            throws IOException, ReflectiveOperationException {
        mutant.assertFoundBy(
                simulation, LongStream.range(0, seeds), Path.of("src/main/java/dev/tallowpay/raft"), scratch);
    }
}
