package dev.tallowpay.raft.sim;

import dev.tallowpay.raft.RaftConfig;
import java.util.Arrays;

/** Loses, repeats, delays and reorders messages. A late one may arrive at a later run of its receiver. */
final class Network {
    private final World world;
    private final boolean[][] cut = new boolean[RaftConfig.REPLICAS][RaftConfig.REPLICAS];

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
        cut[from][to] = true;
    }

    void isolate(int replica) {
        for (int other = 0; other < RaftConfig.REPLICAS; other++) {
            cut(replica, other);
            cut(other, replica);
        }
    }

    void heal() {
        Arrays.stream(cut).forEach(row -> Arrays.fill(row, false));
    }

    boolean send(int from, int to, Runnable delivery) {
        if (cut[from][to] || world.chance(mischief)) {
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
