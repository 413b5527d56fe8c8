package dev.tallowpay.raft;

import dev.tallowpay.raft.wire.Canvass;
import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.raft.wire.Vote;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * Standing for election and voting. A replica raises the term only after a pre-vote says it could win, so
 * one that was cut off does not disturb the others when it returns.
 */
final class Election {
    /** Silence after which the first in line stands: a tick and a 200 ms pause, with room to spare. */
    private static final long TIMEOUT_MILLIS = 400;

    /** How much longer the others wait, so that votes are seldom split. */
    private static final long STAGGER_MILLIS = 100;

    /** A replica that has heard from a leader this recently helps nobody to replace it. */
    private static final long LOYALTY_MILLIS = 300;

    private static final long MIN_RETRY_MILLIS = 50;
    private static final long MAX_RETRY_MILLIS = 200;

    private final Member member;
    private final RaftLog log;
    private final Rejoin rejoin;
    private final LongConsumer enterTerm;
    private final RandomGenerator random;
    private final int self;

    /** The peers that have granted them in the current term. */
    private final Set<Integer> preVotes = new TreeSet<>();

    private final Set<Integer> votes = new TreeSet<>();

    private long loyalUntil;
    private long standAt;
    private boolean preVoting;
    /** The pre-vote is at the leader's invitation, so the leader's heartbeats do not call it off. */
    private boolean invited;
    /** A message that depends on the ballot, held until the ballot is durable. */
    private Runnable onceDurable = Election::nothing;

    Election(Member member, Rejoin rejoin, LongConsumer enterTerm, RandomGenerator random) {
        this.enterTerm = enterTerm;
        this.member = member;
        this.rejoin = rejoin;
        this.random = random;
        log = member.log();
        self = member.config().self();
        holdBack();
    }

    /** Gives the preferred replica a head start in a group that is starting. */
    void holdBack() {
        standAt = member.clock().millis() + (member.rank(self) == 0 ? 0 : TIMEOUT_MILLIS);
    }

    boolean heardLeaderLately() {
        return member.clock().millis() < loyalUntil;
    }

    /** Whether this replica stands in the current term. A log that has reached the term shows that it is decided. */
    boolean candidate() {
        return rejoin.informed()
                && log.ballot().votedFor() == self
                && log.last().term() < log.term();
    }

    void heardLeader(int leader) {
        loyalUntil = member.clock().millis() + LOYALTY_MILLIS;
        waitFor(leader);
    }

    /** Leaves the field to another replica for one timeout. */
    void waitFor(int leader) {
        int firstInLine = member.rank(leader) == 0 ? 1 : 0;
        standAt = member.clock().millis() + TIMEOUT_MILLIS + (member.rank(self) == firstInLine ? 0 : STAGGER_MILLIS);
        preVoting &= invited;
    }

    void enter(long term) {
        log.save(new Ballot(term, Ballot.NOBODY));
        onceDurable = Election::nothing;
        preVoting = false;
        votes.clear();
        loyalUntil = 0;
        retrySoon();
    }

    void tick() {
        if (member.clock().millis() >= standAt) {
            stand(false);
        }
    }

    /** Starts a pre-vote. On a slow disk the last election is left to finish first. */
    void stand(boolean byInvitation) {
        if (rejoin.caughtUp()
                && log.ballotDurable()
                && member.electedBy(Set.copyOf(member.electors())).isPresent()) {
            if (!preVoting) {
                preVotes.clear();
            }
            preVoting = true;
            invited = byInvitation;
            retrySoon();
            canvass(Canvass.newBuilder().setPreVote(true).setInvited(invited));
            countPreVotes();
        }
    }

    /** The leader does not call this for a pre-vote, unless it invited the candidate. */
    void onCanvass(int from, Canvass canvass) {
        if (canvass.getPreVote() && (!log.ballotDurable() || (heardLeaderLately() && !canvass.getInvited()))) {
            return;
        }
        Position theirs = new Position(canvass.getLastIndex(), canvass.getLastTerm());
        // Two equals that granted each other's pre-votes would split the real vote, on slow links for ever.
        boolean rival = preVoting && theirs.equals(log.last()) && goesBefore(from, canvass);
        if (canvass.getPreVote() && (rival || !theirs.covers(log.last()))) {
            // It agrees that the leader is gone, and this replica is the one that can win.
            stand(canvass.getInvited());
            return;
        }
        if (!theirs.covers(log.last()) || !rejoin.mayVoteFor(theirs)) {
            return;
        }
        Message.Builder vote = Message.newBuilder()
                .setVote(Vote.newBuilder().setPreVote(canvass.getPreVote()).setIncarnation(canvass.getIncarnation()));
        int votedFor = log.ballot().votedFor();
        if (canvass.getPreVote()) {
            member.send(from, vote);
        } else if (votedFor == Ballot.NOBODY || votedFor == from) {
            log.save(new Ballot(log.term(), from));
            onceDurable = () -> {
                waitFor(from);
                member.send(from, vote);
            };
        }
    }

    void onVote(int from, Vote vote) {
        if (vote.getIncarnation() != member.incarnation()) {
            return;
        }
        if (vote.getPreVote()) {
            preVotes.add(from);
            countPreVotes();
        } else {
            votes.add(from);
        }
    }

    private void countPreVotes() {
        if (preVoting && member.electedBy(preVotes).isPresent()) {
            enterTerm.accept(log.term() + 1);
            log.save(new Ballot(log.term(), self));
            onceDurable = () -> {
                retrySoon();
                canvass(Canvass.newBuilder());
            };
        }
    }

    /** If this replica has won the current term and has yet to open it, the membership by which it did. */
    Optional<Membership> victory() {
        Optional<Membership> won = candidate() && log.ballotDurable() ? member.electedBy(votes) : Optional.empty();
        preVoting &= won.isEmpty();
        return won;
    }

    void flush() {
        if (log.ballotDurable()) {
            Runnable action = onceDurable;
            onceDurable = Election::nothing;
            action.run();
        }
    }

    private void canvass(Canvass.Builder canvass) {
        canvass.setRank(member.rank(self));
        canvass.setLastIndex(log.last().index()).setLastTerm(log.last().term()).setIncarnation(member.incarnation());
        member.electors()
                .forEach(elector -> member.send(elector, Message.newBuilder().setCanvass(canvass)));
    }

    /** Each goes by the rank that the other claims. Hosts that disagree would otherwise both go first, for ever. */
    private boolean goesBefore(int rival, Canvass canvass) {
        int theirs = canvass.hasRank() ? canvass.getRank() : member.rank(rival);
        return member.rank(self) != theirs ? member.rank(self) < theirs : self > rival;
    }

    private void retrySoon() {
        standAt = member.clock().millis() + random.nextLong(MIN_RETRY_MILLIS, MAX_RETRY_MILLIS);
    }

    private static void nothing() {}
}
