package dev.tallowpay.raft.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What befalls each replica at one moment, the worst there is: the last writes are on the smallest quorum, which are the
 * first replicas, and the first of all leads.
 */
record FaultPattern(List<Fate> fates) {
    enum Fate {
        RUNS,
        STOPS,
        RESTARTS,
        OLD_DISK,
        EMPTY_DISK
    }

    enum Outcome {
        SERVES,
        WAITS,
        UNSAFE
    }

    /** Every one, but for the order among the followers that have the last writes, and among those that do not. */
    static List<FaultPattern> all(int size) {
        List<List<Fate>> patterns = List.of(List.of());
        for (int replica = 0; replica < size; replica++) {
            boolean likeTheLast = replica > 1 && replica != size / 2 + 1;
            patterns = patterns.stream()
                    .flatMap(first -> Stream.of(Fate.values())
                            .filter(fate -> !likeTheLast || fate.compareTo(first.getLast()) >= 0)
                            .map(fate -> Stream.concat(first.stream(), Stream.of(fate))
                                    .toList()))
                    .toList();
        }
        return patterns.stream().map(FaultPattern::new).toList();
    }

    long count(Fate... these) {
        return fates.stream().filter(List.of(these)::contains).count();
    }

    long lostDisks() {
        return count(Fate.OLD_DISK, Fate.EMPTY_DISK);
    }

    /** Nobody intervenes, and there is no time for a vote-out. */
    Outcome strike(Group group) {
        Judge judge = group.judge();
        judge.awaitDamage();
        List<Image> old = new ArrayList<>();
        group.machines().forEach(machine -> old.add(machine.image()));
        for (int behind = fates.size() / 2 + 1; behind < fates.size(); behind++) {
            group.network().isolate(behind);
        }
        group.world().runFor(300);
        group.network().heal();
        for (Machine machine : group.machines()) {
            switch (fates.get(machine.self())) {
                case RUNS -> {}
                case STOPS -> machine.destroy();
                case RESTARTS -> machine.crash();
                case OLD_DISK -> machine.replaceDisk(old.get(machine.self()));
                case EMPTY_DISK -> machine.wipe();
            }
            machine.start();
        }
        try {
            group.world().runFor(3_500);
            return group.longestOutageMillis(500) < 500 ? Outcome.SERVES : Outcome.WAITS;
        } catch (AssertionError | IllegalStateException e) {
            return Outcome.UNSAFE;
        }
    }
}
