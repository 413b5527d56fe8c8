package dev.tallowpay.raft;

import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * A replica's place in its group.
 *
 * @param self its id, which no other replica of the group has ever had
 * @param founders the first voters, the same on each of them. A replica that joins later may leave it empty
 * @param mayBegin whether its disk was prepared for a new group. Only the founders' disks begin one
 * @param patience how long a voter may be silent before it is voted out
 */
public record RaftConfig(int self, List<Integer> founders, boolean mayBegin, Duration patience) {
    /** The founders of a group whose log names none. */
    public static final List<Integer> DEFAULT_FOUNDERS = List.of(0, 1, 2);

    /** Longer than a restart or a stall, since two voters survive no failure. See journal/membership.md. */
    public static final Duration PATIENCE = Duration.ofSeconds(30);

    public RaftConfig {
        if (self < 0 || (mayBegin && founders.isEmpty())) {
            throw new IllegalArgumentException("replica " + self + " needs an id from 0, and founders if it is one");
        }
        founders = founders.isEmpty()
                ? DEFAULT_FOUNDERS
                : checkedIds(founders).stream().sorted().toList();
    }

    static List<Integer> checkedIds(List<Integer> ids) {
        if (ids.isEmpty() || Set.copyOf(ids).size() < ids.size() || ids.stream().anyMatch(id -> id < 0)) {
            throw new IllegalArgumentException("voters need distinct ids from 0: " + ids);
        }
        return List.copyOf(ids);
    }

    /**
     * How long a replica that has started waits for a silent member that it could do without: 2 s by default. To go on
     * sooner would cost an election whenever a report is late.
     */
    long reportPatienceMillis() {
        return patience.toMillis() / 15;
    }
}
