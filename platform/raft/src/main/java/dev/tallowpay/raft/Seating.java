package dev.tallowpay.raft;

import java.util.Comparator;
import java.util.Optional;

/**
 * Which change of {@link Membership} a leader makes next. It aims at three voters that answer, each the latest holder of
 * its seat. A vote is taken away only while the other two voters are fit, and given only to a learner that keeps up.
 */
final class Seating {
    /** A learner keeps up if it has what was committed one to two of these ago. */
    private static final long LAP_MILLIS = 500;

    /** A trial that takes longer is repeated, for a disk may have failed since it passed. */
    private static final long TRIAL_MILLIS = 5_000;

    private final Member member;
    private final RaftLog log;
    private final Followers followers;
    private final LeadershipTransfer succession;

    /** The entry that tries the disks before a vote is taken away, or 0. */
    private long trial;

    private long trialEndsAt;
    private long lapEndsAt;
    private long commitAtLap = Long.MAX_VALUE;
    private long goal = Long.MAX_VALUE;

    Seating(Member member, Followers followers, LeadershipTransfer succession) {
        this.member = member;
        this.followers = followers;
        this.succession = succession;
        log = member.log();
    }

    /** Call only while the leader serves, and the last change is committed. */
    Optional<Membership> next() {
        long now = member.clock().millis();
        if (now >= lapEndsAt) {
            lapEndsAt = now + LAP_MILLIS;
            goal = Math.min(commitAtLap, log.commit());
            commitAtLap = log.commit();
        }
        Membership current = log.membership();
        if (current.hasWitness()) {
            boolean joins = followers.others().stream()
                    .anyMatch(feed -> feed.follower() == current.witness() && deservesAVote(feed));
            return Optional.of(joins ? current.withVoter(current.witness()) : current.withoutWitness());
        }
        Optional<FollowerProgress> mover = current.isPair() ? entrant() : leaver();
        if (mover.isEmpty() || current.isPair() || now >= trialEndsAt) {
            trial = 0;
        }
        if (mover.isPresent() && !current.isPair()) {
            if (trial == 0) {
                trial = log.last().index() + 1;
                trialEndsAt = now + TRIAL_MILLIS;
                return Optional.of(current);
            }
            if (!passedWithout(mover.get())) {
                return Optional.empty();
            }
            trial = 0;
        }
        return mover.map(feed -> current.withWitness(feed.follower()));
    }

    /**
     * A vote-out is in force at once, and commits only on both other disks. A replica that cannot write answers like any
     * other, so both must first store an entry that changes nothing.
     */
    private boolean passedWithout(FollowerProgress leaver) {
        return log.durable() >= trial
                && followers.voters().stream().allMatch(partner -> partner.equals(leaver) || partner.match() >= trial);
    }

    /** Earlier leaders may only have been cut off from it, so it gets time to answer this one. */
    private boolean gone(FollowerProgress feed) {
        long patience = member.config().patience().toMillis();
        return feed.absentMillis() >= patience
                && feed.silentMillis() >= Math.min(patience, Leader.QUORUM_TIMEOUT_MILLIS);
    }

    /** One for the empty seat goes before one that takes over a voter's. */
    private Optional<FollowerProgress> entrant() {
        return followers.others().stream()
                .filter(this::deservesAVote)
                .min(Comparator.comparing(feed -> log.membership().voters().stream()
                        .anyMatch(voter -> Holders.precedes(voter, feed.follower()))));
    }

    /** A leader never takes its own vote away: it hands over, and its heir does. */
    private Optional<FollowerProgress> leaver() {
        Optional<FollowerProgress> leaver = followers.voters().stream()
                .filter(feed -> superseded(feed.follower()) || gone(feed))
                .filter(feed -> followers.voters().stream()
                        .allMatch(partner -> partner.equals(feed) || succession.couldInherit(partner)))
                .findFirst();
        if (leaver.isEmpty() && superseded(member.config().self())) {
            succession.stepAside();
        }
        return leaver;
    }

    private boolean deservesAVote(FollowerProgress feed) {
        return feed.couldLead(goal) && !superseded(feed.follower());
    }

    private boolean superseded(int holder) {
        return log.membership().fences(holder)
                || member.loss().covers(holder)
                || followers.others().stream()
                        .anyMatch(feed -> Holders.precedes(holder, feed.follower()) && feed.couldLead(goal));
    }
}
