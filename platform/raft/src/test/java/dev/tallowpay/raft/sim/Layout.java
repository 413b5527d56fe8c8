package dev.tallowpay.raft.sim;

import dev.tallowpay.raft.RaftConfig;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What kind of group is simulated.
 *
 * @param seated whether its placement is by {@link Seats}, and not a list
 * @param lostDisks how many disks may be lost at a time
 */
record Layout(int size, boolean seated, Duration patience, int lostDisks) {
    static final Layout SHARD = new Layout(3, true, RaftConfig.PATIENCE, 1);

    static Layout listed(int size) {
        return new Layout(size, false, RaftConfig.PATIENCE, size == 1 ? 0 : 1);
    }

    Layout withPatience(Duration time) {
        return new Layout(size, seated, time, lostDisks);
    }

    Layout withLostDisks(int disks) {
        return new Layout(size, seated, patience, disks);
    }

    List<Integer> founders() {
        return IntStream.range(0, size).boxed().toList();
    }
}
