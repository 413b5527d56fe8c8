package dev.tallowpay.raft;

import dev.tallowpay.raft.wire.Ancestry;
import dev.tallowpay.raft.wire.Lineage;
import dev.tallowpay.raft.wire.Report;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;

/** What its peers have told a replica since it started, and which of them to believe. */
final class Reports {
    record Heard(long term, Report report) {
        static final Heard NOTHING = new Heard(0, Report.getDefaultInstance());

        Ancestry ancestry() {
            return report.getAncestry();
        }

        Position last() {
            return new Position(report.getLastIndex(), report.getLastTerm());
        }

        /** Part of a log, taken since a start on an empty disk, says no more than the empty disk did. */
        boolean holdsLog() {
            return report.getLastIndex() > 0 && !report.getRebuilding();
        }

        /** Whether it has committed a later term in place of the other's last entry. */
        private boolean wentOnWithout(Heard other) {
            return Openings.wentOnWithout(report.getAncestry().getLineage(), other.last());
        }

        private boolean holdsLastOf(Heard other) {
            Ancestry ancestry = report.getAncestry();
            Lineage all = ancestry.getLineage().toBuilder()
                    .addAllOpenings(ancestry.getUncommittedList())
                    .build();
            return last().covers(other.last()) && !Openings.wentOnWithout(all, other.last());
        }

        Membership membership() {
            return Membership.of(report.getMembers());
        }
    }

    private static final int MAX_COMPARED = 128;

    private final Map<Integer, Heard> heard = new TreeMap<>();
    private final Map<Integer, Long> heardAt = new TreeMap<>();

    /** Without a leader the same reports come every tick, and one comparison can take a million steps. */
    private final Map<List<Ancestry>, Boolean> compared = new HashMap<>();

    static Map<Integer, Heard> only(Map<Integer, Heard> reports, BiPredicate<Integer, Heard> kept) {
        Map<Integer, Heard> some = new TreeMap<>(reports);
        some.entrySet().removeIf(report -> !kept.test(report.getKey(), report.getValue()));
        return some;
    }

    boolean heardSince(int peer, long millis) {
        return heardAt.getOrDefault(peer, Long.MIN_VALUE) >= millis;
    }

    void put(int from, long term, Report report, long nowMillis) {
        heardAt.put(from, nowMillis);
        Report.Builder sound = report.toBuilder();
        // A peer that runs release 0.4.0 has not mended its own.
        if (report.getAdmitted()) {
            sound.getAncestryBuilder()
                    .setLineage(Openings.beforeAnyFork(report.getAncestry().getLineage()));
        }
        heard.put(from, new Heard(term, sound.build()));
    }

    /** The latest from each peer that is not lost. One that has been outvoted counts as an empty disk. */
    Map<Integer, Heard> credible(Ancestry own, DeclaredLoss loss, int majority) {
        Map<Integer, Heard> credible = new TreeMap<>();
        heard.forEach((from, rival) -> {
            if (!loss.covers(from)) {
                boolean outvoted = outvoted(rival, own, majority);
                credible.put(from, outvoted ? Heard.NOTHING : rival);
            }
        });
        return credible;
    }

    private boolean strangers(Heard peer, Ancestry other) {
        if (compared.size() >= MAX_COMPARED) {
            compared.clear();
        }
        return compared.computeIfAbsent(
                List.of(peer.ancestry(), other), _ -> Divergence.strangers(peer.ancestry(), other));
    }

    /** Peers that agree with this replica outvote a rival if one has been admitted, or if they and it are a majority. */
    private boolean outvoted(Heard rival, Ancestry own, int majority) {
        List<Heard> against = heard.values().stream()
                .filter(peer -> strangers(peer, rival.ancestry()) && !strangers(peer, own))
                .toList();
        return !rival.report().getAdmitted()
                && (against.stream().anyMatch(peer -> peer.report().getAdmitted())
                        || (strangers(rival, own) && against.size() + 1 >= majority));
    }

    /**
     * Whether a voter went on without an entry that a majority holds. Those may have acknowledged it, and been put back
     * after a time on older disks.
     */
    static boolean contested(Membership membership, IntFunction<Heard> reportOf) {
        List<Heard> voters = membership.voters().stream().map(reportOf::apply).toList();
        return voters.stream()
                .anyMatch(shorter -> membership
                                .majorityOfVoters()
                                .reachedBy(voter -> reportOf.apply(voter).holdsLastOf(shorter))
                        && voters.stream().anyMatch(voter -> voter.wentOnWithout(shorter)));
    }

    /** Empty if the replica and all these peers hold one history. */
    Optional<Obstacle> conflict(Collection<Heard> peers, Ancestry own, int majority) {
        boolean peersAgree =
                peers.stream().noneMatch(peer -> peers.stream().anyMatch(other -> strangers(peer, other.ancestry())));
        long strangers = peers.stream().filter(peer -> strangers(peer, own)).count();
        if (peersAgree && strangers == 0) {
            return Optional.empty();
        }
        boolean overruled = peers.stream().anyMatch(peer -> peer.report().getAdmitted() && strangers(peer, own));
        return Optional.of(overruled || (peersAgree && strangers >= majority) ? Obstacle.STRANGER : Obstacle.DISPUTED);
    }
}
