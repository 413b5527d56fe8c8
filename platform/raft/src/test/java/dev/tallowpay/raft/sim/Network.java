package dev.tallowpay.raft.sim;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Loses, repeats, delays and reorders messages. A late one may arrive at a later run of its receiver. */
final class Network {
    private final World world;
    private final Set<List<Integer>> cut = new HashSet<>();
    private final Set<Integer> isolated = new HashSet<>();

    private double mischief;
    private long delayNanos;

    Network(World world) {
        this.world = world;
    }

    /** The chance of each of loss, repetition and long delay. */
    void setMischief(double probability) {
        mischief = probability;
    }

    void setDelayMillis(long millis) {
        delayNanos = millis * World.MILLIS;
    }

    void cut(int from, int to) {
        cut.add(List.of(from, to));
    }

    void isolate(int replica) {
        isolated.add(replica);
    }

    void heal() {
        cut.clear();
        isolated.clear();
    }

    boolean send(int from, int to, Runnable delivery) {
        if (cut.contains(List.of(from, to))
                || isolated.contains(from)
                || isolated.contains(to)
                || world.chance(mischief)) {
            // A real link sometimes knows that it is down.
            return world.chance(0.7);
        }
        do {
            world.after(
                    delayNanos + (world.chance(mischief) ? world.between(2, 5_000) : world.between(0.1, 0.3)),
                    delivery);
        } while (world.chance(mischief));
        return true;
    }
}
