package dev.tallowpay.raft;

import dev.tallowpay.raft.wire.Inquiry;
import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.raft.wire.Report;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The rule for a replica that has started. Its disk may be empty or old, and it cannot tell, so it may
 * have forgotten a vote or an acknowledgement. Each of those was given to another replica, so it asks
 * both, and takes no part until both have reported. Then:
 *
 * <ul>
 *   <li>it adopts the highest term and counts its vote in that term as spent, which covers every vote it
 *       may have forgotten;
 *   <li>it takes the best reported log as a floor. Until its own log reaches the floor it does not lead,
 *       and votes only for logs that do, which covers every entry it may have acknowledged.
 * </ul>
 *
 * <p>That is safe while at most one disk of the group is lost and not yet {@link #caughtUp}.
 */
final class Rejoin {
    private final Member member;
    private final RaftLog log;
    private final int[] witnesses;
    private final Map<Integer, Report> reports = new HashMap<>();

    private long highestTerm;
    private Position floor = Position.ORIGIN;
    private boolean informed;
    private boolean caughtUp;

    Rejoin(Member member) {
        this.member = member;
        log = member.log();
        witnesses = Arrays.stream(member.config().peers())
                .filter(member.config().witnesses()::include)
                .toArray();
        conclude();
    }

    /** Whether this replica may take part at all. */
    boolean informed() {
        return informed;
    }

    /** Whether its disk again holds all that it can have promised. Once true, it stays true. */
    boolean caughtUp() {
        caughtUp = caughtUp || (informed && log.durableTerm() >= highestTerm && log.durablyCovers(floor));
        return caughtUp;
    }

    boolean mayVoteFor(Position candidate) {
        if (caughtUp()) {
            return true;
        }
        // The floor alone would do for one lost disk. Keeping empty replicas out of elections means that
        // two empty disks stop the group, where they might have elected a replica that was behind.
        boolean empty = log.last().index() == 0;
        boolean newGroup = reports.values().stream().allMatch(Report::getBlank);
        return candidate.covers(floor) && (!empty || newGroup);
    }

    /**
     * Asks again while there is no leader to catch up from: the floor may be an entry that its only holder
     * has since lost in a crash. Any reports made after this start give a safe floor.
     */
    void tick(boolean led) {
        if (!led && !caughtUp()) {
            for (int witness : witnesses) {
                member.send(
                        witness,
                        Message.newBuilder().setInquiry(Inquiry.newBuilder().setIncarnation(member.incarnation())));
            }
        }
    }

    void onInquiry(int from, Inquiry inquiry) {
        Report.Builder report = Report.newBuilder()
                .setIncarnation(inquiry.getIncarnation())
                .setLastIndex(log.last().index())
                .setLastTerm(log.last().term())
                .setBlank(log.blank());
        member.send(from, Message.newBuilder().setReport(report));
    }

    void onReport(int from, long term, Report report) {
        if (report.getIncarnation() != member.incarnation() || caughtUp()) {
            return;
        }
        reports.put(from, report);
        if (!informed) {
            highestTerm = Math.max(highestTerm, term);
        }
        conclude();
    }

    private void conclude() {
        if (reports.size() < witnesses.length) {
            return;
        }
        floor = reports.values().stream()
                .map(report -> new Position(report.getLastIndex(), report.getLastTerm()))
                .reduce(Position.ORIGIN, (a, b) -> a.covers(b) ? a : b);
        if (!informed) {
            informed = true;
            highestTerm = Math.max(highestTerm, Math.max(log.term(), log.last().term()));
            log.save(new Ballot(highestTerm, Ballot.SPENT));
        }
    }
}
