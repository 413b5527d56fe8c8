package dev.tallowpay.raft.sim;

import dev.tallowpay.raft.Membership;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The judges' own arithmetic, so that a bug in the core's does not excuse itself. */
final class Majorities {
    private Majorities() {}

    static boolean are(Membership of, Predicate<Integer> replicas) {
        return sets(of).allMatch(set -> 2 * set.stream().filter(replicas).count() > set.size());
    }

    static boolean allInclude(Membership of, Predicate<Integer> replicas) {
        return sets(of).allMatch(set -> 2 * set.stream().filter(replicas).count() >= set.size());
    }

    private static Stream<List<Integer>> sets(Membership of) {
        return Stream.of(of.voters(), of.members());
    }
}
