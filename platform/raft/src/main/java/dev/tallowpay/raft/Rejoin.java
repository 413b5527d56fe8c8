package dev.tallowpay.raft;

import dev.tallowpay.raft.Reports.Heard;
import dev.tallowpay.raft.wire.Ancestry;
import dev.tallowpay.raft.wire.Inquiry;
import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.raft.wire.Report;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The rule for a replica that has started. Its disk may be empty, old or another group's, and it cannot tell, so it
 * may have forgotten a vote or an acknowledgement. Each of those was given to another member. Its idea of
 * who those are may be old too, so it asks everybody, takes the latest {@link Membership} that it hears of, and takes
 * no part until all of those members have reported. Then:
 *
 * <ul>
 *   <li>it compares the histories. One that is a stranger to the group counts as an empty disk, and never
 *       takes part. So whoever does take part, and sends entries or snapshots, holds the group's history;
 *   <li>it adopts the highest term and counts its vote in that term as spent, which covers every vote it
 *       may have forgotten;
 *   <li>it takes the best reported log as a floor. Until its own log reaches the floor it does not lead,
 *       and votes only for logs that do, which covers every entry it may have acknowledged.
 * </ul>
 *
 * <p>That is safe while at most one disk of the group is lost and not yet {@link #caughtUp}.
 */
public final class Rejoin {
    private final Member member;
    private final RaftLog log;
    private final int self;
    private final Reports reports = new Reports();

    private List<Integer> unheard = List.of();
    private long highestTerm;
    private Position floor = Position.ORIGIN;
    private int floorHolder = Holders.NOBODY;
    private boolean mayVoteEmpty;
    private boolean informed;
    private boolean caughtUp;
    private @Nullable Obstacle obstacle;

    Rejoin(Member member) {
        this.member = member;
        log = member.log();
        self = member.config().self();
        reconsider();
    }

    /** The answer of a replica that will not use its disk. It lets the other two go on, as after one lost disk. */
    public static Message nothingToReport(Inquiry inquiry) {
        return Message.newBuilder()
                .setReport(Report.newBuilder().setIncarnation(inquiry.getIncarnation()))
                .build();
    }

    /** Whether this replica may take part at all. */
    boolean informed() {
        return informed;
    }

    /** The members that have yet to report. */
    List<Integer> unheard() {
        return unheard;
    }

    Optional<Obstacle> obstacle() {
        return Optional.ofNullable(informed && !empty() ? null : obstacle);
    }

    /** Whether its disk again holds all that it can have promised. Once true, it stays true. */
    boolean caughtUp() {
        caughtUp = caughtUp || (hasASay() && log.durableTerm() >= highestTerm && log.durablyCovers(floor));
        return caughtUp;
    }

    /** Whether only entries keep it from having its full say. An empty replica gets none but a leader's. */
    boolean lacksFloor() {
        return !caughtUp() && hasASay() && !log.last().covers(floor);
    }

    int floorHolder() {
        return floorHolder;
    }

    boolean mayVoteFor(Position candidate) {
        return caughtUp() || (hasASay() && candidate.covers(floor));
    }

    /**
     * The floor alone would do for one lost disk. Keeping empty replicas out of elections means that two empty disks
     * stop the group, where they might have elected a replica that was behind, and that three do not begin it anew.
     * A pair needs both its votes, and neither of the two can be behind.
     */
    private boolean hasASay() {
        return informed && (!empty() || mayVoteEmpty);
    }

    private boolean empty() {
        return log.last().index() == 0;
    }

    private boolean blank() {
        return log.blank() && (!empty() || member.config().mayBegin());
    }

    /**
     * Asks again while there is no leader to catch up from: the floor may be an entry that its only holder
     * has since lost in a crash. Any reports made after this start give a safe floor.
     */
    void tick(boolean led) {
        if (!led && !caughtUp() && obstacle != Obstacle.STRANGER) {
            for (int peer : member.host().peers()) {
                member.send(
                        peer,
                        Message.newBuilder().setInquiry(Inquiry.newBuilder().setIncarnation(member.incarnation())));
            }
        }
    }

    /**
     * A leader may yet count an acknowledgement that the inquirer has forgotten, so it reports all of its log. Anybody else
     * leaves out what is neither durable nor committed: on a full disk that would be a floor which nobody can reach.
     */
    void onInquiry(int from, Inquiry inquiry, boolean leads) {
        if (obstacle == Obstacle.STRANGER) {
            member.host().send(from, nothingToReport(inquiry));
            return;
        }
        member.send(from, Message.newBuilder().setReport(report(leads).setIncarnation(inquiry.getIncarnation())));
    }

    private Report.Builder report(boolean leads) {
        Position last = leads ? log.last() : log.at(Math.max(log.durable(), log.commit()));
        return Report.newBuilder()
                .setLastIndex(last.index())
                .setLastTerm(last.term())
                .setBlank(blank())
                .setAncestry(log.ancestry())
                .setMembers(log.membership().toWire())
                .setAdmitted(informed);
    }

    void onReport(int from, long term, Report report) {
        if (report.getIncarnation() == member.incarnation() && isWitness(from)) {
            reports.put(from, term, report);
            reconsider();
        }
    }

    private boolean isWitness(int peer) {
        return peer != self && member.config().witnesses().include(peer);
    }

    void reconsider() {
        if (caughtUp() || obstacle == Obstacle.STRANGER) {
            return;
        }
        Ancestry own = log.ancestry();
        Map<Integer, Heard> heard = reports.credible(own, member.loss());
        Optional<Obstacle> conflict = Reports.conflict(heard.values(), own);
        Membership latest = member.loss()
                .applyTo(
                        heard.values().stream()
                                .filter(_ -> conflict.isEmpty())
                                .map(Heard::membership)
                                .reduce(log.membership(), Membership::orLater),
                        heard.keySet());
        List<Integer> others = latest.members().stream().filter(this::isWitness).toList();
        unheard = others.stream()
                .filter(peer -> !heard.containsKey(peer) && !member.loss().excuses(peer, latest))
                .toList();
        if (!informed && conflict.isEmpty() && unheard.isEmpty() && Reports.contested(votersOf(latest, heard))) {
            obstacle = Obstacle.CONTESTED;
        } else if (conflict.isEmpty() && unheard.isEmpty()) {
            countEmptyDisks(latest, others, heard);
            accept(heard.values());
            heard.forEach((peer, said) -> floorHolder = said.last().equals(floor) ? peer : floorHolder);
        } else if (!informed) {
            obstacle = conflict.filter(found -> found == Obstacle.STRANGER || unheard.isEmpty())
                    .orElse(null);
        }
    }

    private List<Heard> votersOf(Membership latest, Map<Integer, Heard> heard) {
        Heard own = new Heard(log.term(), report(false).build());
        return latest.voters().stream()
                .map(voter -> voter == self ? own : heard.getOrDefault(voter, Heard.NOTHING))
                .toList();
    }

    private void countEmptyDisks(Membership latest, List<Integer> others, Map<Integer, Heard> heard) {
        boolean newGroup = blank()
                && others.stream()
                        .map(heard::get)
                        .allMatch(peer -> peer == null || peer.report().getBlank());
        long emptyPeers = others.stream()
                .filter(peer -> heard.getOrDefault(peer, Heard.NOTHING).last().index() == 0)
                .count();
        mayVoteEmpty = newGroup || (latest.isPair() && emptyPeers == 0);
        boolean stuck = !newGroup && emptyPeers > 0 && latest.votes(self);
        obstacle = !stuck ? null : emptyPeers == 1 ? Obstacle.TWO_EMPTY : Obstacle.ALL_EMPTY;
    }

    private void accept(Collection<Heard> peers) {
        floor = peers.stream().map(Heard::last).reduce(Position.ORIGIN, (a, b) -> a.covers(b) ? a : b);
        if (!informed) {
            informed = true;
            long reported = peers.stream().mapToLong(Heard::term).max().orElse(0);
            highestTerm = Math.max(reported, Math.max(log.term(), log.last().term()));
            log.save(new Ballot(highestTerm, Ballot.SPENT));
        }
    }
}
