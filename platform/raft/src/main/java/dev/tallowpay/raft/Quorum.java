package dev.tallowpay.raft;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/**
 * Which replicas speak for a group: a majority of its voters, and during a change a majority of the old and of the new
 * voters. Commits, elections, reads and the rule for rejoining all ask here, and count nothing themselves.
 */
record Quorum(List<List<Integer>> voterSets) {
    static int majorityOf(int voters) {
        return voters / 2 + 1;
    }

    boolean reachedBy(IntPredicate replicas) {
        return voterSets.stream().allMatch(voters -> count(voters, replicas) >= majorityOf(voters.size()));
    }

    /** Whether every majority has one of these replicas, so that they know of all that any has agreed to. */
    boolean intersectedBy(IntPredicate replicas) {
        return voterSets.stream()
                .allMatch(voters -> count(voters, replicas) > voters.size() - majorityOf(voters.size()));
    }

    /** The highest value that a quorum has reached. */
    long highest(IntToLongFunction valueOf) {
        long highest = Long.MAX_VALUE;
        for (List<Integer> voters : voterSets) {
            long[] values = new long[voters.size()];
            Arrays.setAll(values, i -> valueOf.applyAsLong(voters.get(i)));
            Arrays.sort(values);
            highest = Math.min(highest, values[values.length - majorityOf(values.length)]);
        }
        return highest;
    }

    private static long count(List<Integer> voters, IntPredicate replicas) {
        return voters.stream().filter(replicas::test).count();
    }
}
