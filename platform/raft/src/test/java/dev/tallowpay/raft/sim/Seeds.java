package dev.tallowpay.raft.sim;

/** Which seeds the simulations run. Choose them with {@code -Dsim.first=N -Dsim.seeds=COUNT}. */
final class Seeds {
    static final long BY_DEFAULT = 1_000;
    static final long FIRST = Long.getLong("sim.first", 0);
    static final long COUNT = Long.getLong("sim.seeds", BY_DEFAULT);

    private Seeds() {}
}
