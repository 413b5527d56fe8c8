package dev.tallowpay.raft;

import dev.tallowpay.raft.wire.Ancestry;
import dev.tallowpay.raft.wire.Lineage;
import dev.tallowpay.raft.wire.Report;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What its peers have told a replica since it started, and which of them to believe. */
final class Reports {
    record Heard(long term, Report report) {
        static final Heard NOTHING = new Heard(0, Report.getDefaultInstance());

        boolean strangerTo(Ancestry other) {
            return Kinship.strangers(report.getAncestry(), other);
        }

        boolean strangerTo(Heard other) {
            return strangerTo(other.report.getAncestry());
        }

        Position last() {
            return new Position(report.getLastIndex(), report.getLastTerm());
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

    private final Map<Integer, Heard> heard = new TreeMap<>();

    void put(int from, long term, Report report) {
        Report.Builder sound = report.toBuilder();
        // A peer that runs release 0.4.0 has not mended its own.
        if (report.getAdmitted()) {
            sound.getAncestryBuilder()
                    .setLineage(Openings.beforeAnyFork(report.getAncestry().getLineage()));
        }
        heard.put(from, new Heard(term, sound.build()));
    }

    /** The latest from each peer that is not lost. One that has been outvoted counts as an empty disk. */
    Map<Integer, Heard> credible(Ancestry own, DeclaredLoss loss) {
        Map<Integer, Heard> credible = new TreeMap<>();
        heard.forEach((from, rival) -> {
            if (!loss.covers(from)) {
                boolean outvoted = heard.values().stream().anyMatch(peer -> outvotes(peer, rival, own));
                credible.put(from, outvoted ? Heard.NOTHING : rival);
            }
        });
        return credible;
    }

    /** Of two peers that disagree, the one is right that has been admitted, or else that this replica agrees with. */
    private static boolean outvotes(Heard peer, Heard rival, Ancestry own) {
        return peer.strangerTo(rival)
                && !peer.strangerTo(own)
                && !rival.report().getAdmitted()
                && (peer.report().getAdmitted() || rival.strangerTo(own));
    }

    /**
     * Whether one of these voters went on without an entry that two others hold. Those two may have acknowledged it, and
     * been put back after a time on older disks.
     */
    static boolean contested(List<Heard> voters) {
        for (Heard shorter : voters) {
            if (voters.stream().filter(voter -> voter.holdsLastOf(shorter)).count() >= 2
                    && voters.stream().anyMatch(voter -> voter.wentOnWithout(shorter))) {
                return true;
            }
        }
        return false;
    }

    /** Empty if the replica and all these peers hold one history. */
    static Optional<Obstacle> conflict(Collection<Heard> peers, Ancestry own) {
        boolean peersAgree = peers.stream().noneMatch(peer -> peers.stream().anyMatch(peer::strangerTo));
        long strangers = peers.stream().filter(peer -> peer.strangerTo(own)).count();
        if (peersAgree && strangers == 0) {
            return Optional.empty();
        }
        boolean overruled = peers.stream().anyMatch(peer -> peer.report().getAdmitted() && peer.strangerTo(own));
        return Optional.of(overruled || (peersAgree && strangers >= 2) ? Obstacle.STRANGER : Obstacle.DISPUTED);
    }
}
