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

    private final Member member;
    private final RaftLog log;
    private final Followers followers;
    private final LeadershipTransfer succession;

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
        return (current.isPair() ? entrant() : leaver()).map(feed -> current.withWitness(feed.follower()));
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
                .filter(feed -> superseded(feed.follower())
                        || feed.silentMillis() >= member.config().patience().toMillis())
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
