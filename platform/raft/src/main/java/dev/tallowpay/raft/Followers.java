package dev.tallowpay.raft;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Everybody whom a leader feeds: the other members, and as learners, whoever else its host knows of. */
final class Followers {
    private static final Comparator<FollowerProgress> BY_MATCH = Comparator.comparingLong(FollowerProgress::match);

    private final Member member;
    private final Map<Integer, FollowerProgress> feeds = new TreeMap<>();

    /** A follower echoes the highest that it has seen in the term, also from a feed that has since been dropped. */
    private long firstPipeline;

    private Quorum quorum;
    private Quorum majorityOfVoters;
    private List<FollowerProgress> voters = List.of();
    private List<FollowerProgress> others = List.of();

    Followers(Member member) {
        this.member = member;
        quorum = member.log().membership().quorum();
        majorityOfVoters = quorum;
    }

    /** Call after a change of membership, and now and then for the host's news. */
    void update() {
        Membership membership = member.log().membership();
        quorum = membership.quorum();
        majorityOfVoters = membership.majorityOfVoters();
        TreeSet<Integer> wanted = new TreeSet<>(member.host().peers());
        wanted.addAll(membership.members());
        wanted.remove(member.config().self());
        for (FollowerProgress feed : all()) {
            if (!wanted.contains(feed.follower())) {
                firstPipeline = Math.max(firstPipeline, feed.pipeline() + 1);
            }
        }
        feeds.keySet().retainAll(wanted);
        wanted.forEach(
                replica -> feeds.computeIfAbsent(replica, _ -> new FollowerProgress(member, replica, firstPipeline)));
        voters =
                all().stream().filter(feed -> membership.votes(feed.follower())).toList();
        others = all().stream().filter(feed -> !voters.contains(feed)).toList();
    }

    Collection<FollowerProgress> all() {
        return feeds.values();
    }

    List<FollowerProgress> voters() {
        return voters;
    }

    /** The pending replica and the learners. */
    List<FollowerProgress> others() {
        return others;
    }

    @Nullable
    FollowerProgress get(int replica) {
        return feeds.get(replica);
    }

    /** The highest value that a quorum has reached, of the leader and its followers. */
    long onQuorum(long own, ToLongFunction<FollowerProgress> theirs) {
        return quorum.highest(valueOf(own, theirs));
    }

    /** Whether these followers would be a quorum with the leader, or without it if it is not {@code included}. */
    boolean reach(Quorum wanted, boolean included, Predicate<FollowerProgress> these) {
        return wanted.reachedBy(id -> id == member.config().self() ? included : these.test(feedOf(id)));
    }

    /**
     * Whether enough voters hold the log for the group to outlive one lost disk. A founder that has stored nothing cannot be told
     * from one that has lost its disk, so until then the group must commit nothing. With three voters that takes all of
     * them, as their first election did.
     */
    boolean haveFounded() {
        List<Integer> all = member.log().membership().voters();
        IntPredicate holds = voter -> voter == member.config().self()
                ? member.log().durable() > 0
                : member.loss().covers(voter) || feedOf(voter).holdsLog();
        return all.stream().allMatch(holds::test)
                || all.stream().allMatch(lost -> quorum.intersectedBy(holds.and(voter -> voter != lost)));
    }

    /** The voter that has the least, if the rest are a quorum and have all that is committed. One that is slow soon has the least. */
    private @Nullable FollowerProgress leastNeeded() {
        if (voters.isEmpty()) {
            return null;
        }
        FollowerProgress least = Collections.min(voters, BY_MATCH);
        return reach(
                        quorum,
                        true,
                        feed -> !feed.equals(least)
                                && feed.match() >= member.log().commit())
                ? least
                : null;
    }

    private IntToLongFunction valueOf(long own, ToLongFunction<FollowerProgress> theirs) {
        return id -> id == member.config().self() ? own : theirs.applyAsLong(feedOf(id));
    }

    private FollowerProgress feedOf(int replica) {
        return Objects.requireNonNull(feeds.get(replica));
    }

    /**
     * A replica that cannot stand gets only what a majority of the voters has stored in this term, so its log is never the
     * only one that could win an election. That is what is committed, unless the commit waits for the pending replica.
     */
    void flush(long openingIndex, long readRound, boolean sparing) {
        RaftLog log = member.log();
        FollowerProgress spared = sparing ? leastNeeded() : null;
        for (FollowerProgress feed : voters) {
            if (!feed.equals(spared) || !feed.canWaitForTick()) {
                feed.flush(log.last().index(), readRound);
            }
        }
        for (FollowerProgress feed : others) {
            long stored = majorityOfVoters.highest(valueOf(log.durable(), FollowerProgress::match));
            boolean pending = feed.follower() == log.membership().pending();
            long through = pending && stored >= openingIndex ? Math.max(stored, log.commit()) : log.commit();
            feed.flush(through, pending ? readRound : 0);
        }
    }
}
