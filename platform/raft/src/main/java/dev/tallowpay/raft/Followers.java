package dev.tallowpay.raft;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Everybody whom a leader feeds: the other members, and as learners, whoever else its host knows of. */
final class Followers {
    private final Member member;
    private final Map<Integer, FollowerProgress> feeds = new TreeMap<>();

    private List<FollowerProgress> voters = List.of();
    private List<FollowerProgress> others = List.of();

    Followers(Member member) {
        this.member = member;
    }

    /** Call after a change of membership, and now and then for the host's news. */
    void update() {
        Membership membership = member.log().membership();
        TreeSet<Integer> wanted = new TreeSet<>(member.host().peers());
        wanted.addAll(membership.members());
        wanted.remove(member.config().self());
        feeds.keySet().retainAll(wanted);
        wanted.forEach(holder -> feeds.computeIfAbsent(holder, _ -> new FollowerProgress(member, holder)));
        voters =
                all().stream().filter(feed -> membership.votes(feed.follower())).toList();
        others = all().stream().filter(feed -> !voters.contains(feed)).toList();
    }

    Collection<FollowerProgress> all() {
        return feeds.values();
    }

    /** One or two. */
    List<FollowerProgress> voters() {
        return voters;
    }

    /** The witness and the learners. */
    List<FollowerProgress> others() {
        return others;
    }

    @Nullable
    FollowerProgress get(int holder) {
        return feeds.get(holder);
    }

    /**
     * A replica without a vote gets only what is committed. It cannot lead, so its log must never be the only one that
     * could win an election.
     */
    void flush(long readRound) {
        RaftLog log = member.log();
        for (FollowerProgress feed : voters) {
            feed.flush(log.last().index(), readRound);
        }
        for (FollowerProgress feed : others) {
            feed.flush(log.commit(), 0);
        }
    }
}
