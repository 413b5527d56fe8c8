package dev.tallowpay.harness.faults;

import java.util.Locale;

/** What can go wrong. docs/scenarios.md describes each kind. */
public enum FaultKind {
    FREEZE(Layer.PROCESS),
    CRASH(Layer.PROCESS),
    CPU_STARVATION(Layer.PROCESS),
    ROLLING_RESTART(Layer.PROCESS),
    CLOCK_STEP(Layer.PROCESS),
    SLOW_SYNC(Layer.DISK),
    STALLED_SYNC(Layer.DISK),
    FULL_DISK(Layer.DISK),
    POWER_LOSS(Layer.DISK),
    EMPTY_DISK(Layer.DISK),
    OLD_DISK(Layer.DISK),
    DROP(Layer.NETWORK),
    RESET(Layer.NETWORK),
    DELAY(Layer.NETWORK),
    HOLD(Layer.NETWORK),
    APPLY(Layer.SHAPE),
    REPLACE(Layer.SHAPE),
    DRAIN(Layer.SHAPE);

    /** Only store nodes have a disk. */
    public enum Layer {
        PROCESS,
        DISK,
        NETWORK,
        SHAPE
    }

    private final Layer layer;

    FaultKind(Layer layer) {
        this.layer = layer;
    }

    public Layer layer() {
        return layer;
    }

    /** Whether a node's data is lost, which the store survives for one replica of a group at a time. */
    public boolean losesDisk() {
        return this == EMPTY_DISK || this == OLD_DISK;
    }

    boolean needsShim() {
        return this == CLOCK_STEP || (layer == Layer.DISK && !losesDisk());
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
