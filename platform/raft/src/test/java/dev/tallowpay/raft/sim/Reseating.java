package dev.tallowpay.raft.sim;

import dev.tallowpay.raft.Witnesses;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.LongStream;

/** One seed of the simulation in which the members change. Its group has so little patience that most faults vote somebody out. */
public record Reseating(
        long seed,
        String failure,
        long writes,
        long changes,
        long moves,
        long replacements,
        long forced,
        long disksLost,
        long disksRefused) {
    static Reseating run(long seed) {
        Duration patience = Duration.ofMillis(200 + 300 * (seed % 5));
        Group group = new Group(seed, seed % 2 == 0 ? 0 : 0.3, _ -> Witnesses.ALL, patience);
        group.judge().watchRejoins();
        Nemesis nemesis = new Nemesis(group, seed % 3 == 0);
        Operator operator = nemesis.changeMembers();
        String failure = "";
        try {
            nemesis.strike(100);
            nemesis.relent();
            // The longest fault runs on for 10 s, and then up to three seats change hands.
            group.world().runFor(20_000);
            Judge.require(group.longestOutageMillis(1_000) < 500, "no progress after the faults ended");
            Judge.require(operator.idle(), "a seat never changed hands");
            group.settle();
        } catch (AssertionError | RuntimeException e) {
            failure = e.toString();
        }
        Judge judge = group.judge();
        return new Reseating(
                seed,
                failure,
                judge.lastAcknowledgedWrite(),
                judge.changes(),
                operator.moves(),
                operator.replacements(),
                judge.forcedChanges(),
                nemesis.disksLost(),
                nemesis.disksRefused());
    }

    /** For {@link Mutant}, which calls it in another class loader. */
    public static Optional<String> firstFailure(long likelySeed, long seeds) {
        return firstFailure(LongStream.of(likelySeed))
                .or(() -> firstFailure(LongStream.range(0, seeds).parallel()));
    }

    private static Optional<String> firstFailure(LongStream seeds) {
        return seeds.mapToObj(Reseating::run)
                .filter(run -> !run.failure.isEmpty())
                .map(run -> "seed " + run.seed + ": " + run.failure)
                .findAny();
    }
}
