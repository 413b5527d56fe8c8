package dev.tallowpay.raft;

import dev.tallowpay.raft.wire.Ancestry;
import dev.tallowpay.raft.wire.Inquiry;
import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.raft.wire.Report;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The rule for a replica that has started. Its disk may be empty, old or another group's, and it cannot tell, so it
 * may have forgotten a vote or an acknowledgement. Each of those was given to another replica, so it asks
 * both, and takes no part until both have reported. Then:
 *
 * <ul>
 *   <li>it compares the three histories. One that is a stranger to the group counts as an empty disk, and never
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
    private record Heard(long term, Report report) {
        static final Heard NOTHING = new Heard(0, Report.getDefaultInstance());

        boolean strangerTo(Ancestry other) {
            return Kinship.strangers(report.getAncestry(), other);
        }

        Position last() {
            return new Position(report.getLastIndex(), report.getLastTerm());
        }
    }

    private final Member member;
    private final RaftLog log;
    private final int[] witnesses;
    private final Map<Integer, Heard> heard = new HashMap<>();

    private long highestTerm;
    private Position floor = Position.ORIGIN;
    private boolean newGroup;
    private boolean informed;
    private boolean caughtUp;
    private @Nullable Obstacle obstacle;

    Rejoin(Member member) {
        this.member = member;
        log = member.log();
        witnesses = Arrays.stream(member.config().peers())
                .filter(member.config().witnesses()::include)
                .toArray();
        conclude();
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

    Optional<Obstacle> obstacle() {
        return Optional.ofNullable(informed && !empty() ? null : obstacle);
    }

    /** Whether its disk again holds all that it can have promised. Once true, it stays true. */
    boolean caughtUp() {
        caughtUp = caughtUp || (hasASay() && log.durableTerm() >= highestTerm && log.durablyCovers(floor));
        return caughtUp;
    }

    boolean mayVoteFor(Position candidate) {
        return caughtUp() || (hasASay() && candidate.covers(floor));
    }

    /**
     * The floor alone would do for one lost disk. Keeping empty replicas out of elections means that two empty disks
     * stop the group, where they might have elected a replica that was behind, and that three do not begin it anew.
     */
    private boolean hasASay() {
        return informed && (!empty() || newGroup);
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
            for (int witness : witnesses) {
                member.send(
                        witness,
                        Message.newBuilder().setInquiry(Inquiry.newBuilder().setIncarnation(member.incarnation())));
            }
        }
    }

    void onInquiry(int from, Inquiry inquiry) {
        if (obstacle == Obstacle.STRANGER) {
            member.host().send(from, nothingToReport(inquiry));
            return;
        }
        Report.Builder report = Report.newBuilder()
                .setIncarnation(inquiry.getIncarnation())
                .setLastIndex(log.last().index())
                .setLastTerm(log.last().term())
                .setBlank(blank())
                .setAncestry(log.ancestry())
                .setAdmitted(informed);
        member.send(from, Message.newBuilder().setReport(report));
    }

    void onReport(int from, long term, Report report) {
        if (report.getIncarnation() == member.incarnation() && !caughtUp() && obstacle != Obstacle.STRANGER) {
            heard.put(from, new Heard(term, report));
            conclude();
        }
    }

    private void conclude() {
        if (heard.size() < witnesses.length) {
            return;
        }
        int[] peers = member.config().peers();
        Heard first = heard.getOrDefault(peers[0], Heard.NOTHING);
        Heard second = heard.getOrDefault(peers[1], Heard.NOTHING);
        Ancestry own = log.ancestry();
        boolean peersAgree = !first.strangerTo(second.report().getAncestry());
        if (peersAgree && !first.strangerTo(own) && !second.strangerTo(own)) {
            accept(List.copyOf(heard.values()));
        } else if (!peersAgree && outvotes(first, second, own)) {
            accept(List.of(first, Heard.NOTHING));
        } else if (!peersAgree && outvotes(second, first, own)) {
            accept(List.of(second, Heard.NOTHING));
        } else if (!informed) {
            boolean alone = peersAgree && first.strangerTo(own) && second.strangerTo(own);
            boolean overruled =
                    heard.values().stream().anyMatch(peer -> peer.report().getAdmitted() && peer.strangerTo(own));
            obstacle = alone || overruled ? Obstacle.STRANGER : Obstacle.DISPUTED;
        }
    }

    /** Of two peers that disagree, the one is right that has been admitted, or else that this replica agrees with. */
    private static boolean outvotes(Heard peer, Heard rival, Ancestry own) {
        return !peer.strangerTo(own)
                && !rival.report().getAdmitted()
                && (peer.report().getAdmitted() || rival.strangerTo(own));
    }

    private void accept(List<Heard> peers) {
        floor = peers.stream().map(Heard::last).reduce(Position.ORIGIN, (a, b) -> a.covers(b) ? a : b);
        newGroup = blank() && peers.stream().allMatch(peer -> peer.report().getBlank());
        long emptyPeers =
                peers.stream().filter(peer -> peer.last().index() == 0).count();
        obstacle = newGroup || emptyPeers == 0 ? null : emptyPeers == 1 ? Obstacle.TWO_EMPTY : Obstacle.ALL_EMPTY;
        if (!informed) {
            informed = true;
            long reported = peers.stream().mapToLong(Heard::term).max().orElse(0);
            highestTerm = Math.max(reported, Math.max(log.term(), log.last().term()));
            log.save(new Ballot(highestTerm, Ballot.SPENT));
        }
    }
}
