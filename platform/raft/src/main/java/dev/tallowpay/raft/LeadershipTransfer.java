package dev.tallowpay.raft;

import dev.tallowpay.raft.wire.Handover;
import dev.tallowpay.raft.wire.Message;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * When and to whom a leader hands over: because it is stopping, because it is much slower than a follower,
 * or because the group's preferred leader is back. It stops serving, lets the heir catch up, and invites
 * it to stand, which takes a few round trips where a timeout would take 400 ms.
 */
final class LeadershipTransfer {
    /** Both must be exceeded, so a disk or machine that is slow for all three moves nothing. */
    private static final long SLOW_MARGIN_MICROS = 25_000;

    private static final int SLOW_FACTOR = 4;
    private static final long SLOW_FOR_MILLIS = 400;

    /** A handover refuses a few calls, so balance waits until the trouble is well over. */
    private static final long PREFERRED_FIT_FOR_MILLIS = 30_000;

    private static final long GIVE_UP_MILLIS = 300;
    private static final long RETRY_MILLIS = 5_000;

    private final Member member;
    private final List<FollowerProgress> feeds;

    private long commitAtLastTick;
    private long notSlowAt;
    private long preferredUnfitAt;
    private long notBefore;

    private @Nullable FollowerProgress heir;
    private long giveUpAt;
    private boolean invited;

    LeadershipTransfer(Member member, List<FollowerProgress> feeds) {
        this.member = member;
        this.feeds = feeds;
        notSlowAt = member.clock().millis();
        preferredUnfitAt = notSlowAt;
    }

    boolean underWay() {
        return heir != null;
    }

    /** Hands over to the fittest follower, if there is one. */
    void retire() {
        if (heir == null) {
            fittest().ifPresent(this::begin);
        }
    }

    /** For a leader that hears nobody. If they still hear it, this saves them waiting out a timeout. */
    void abdicate() {
        feeds.stream().max(Comparator.comparingLong(FollowerProgress::match)).ifPresent(this::invite);
    }

    void tick() {
        long now = member.clock().millis();
        long ownDelay = member.delayMicros();
        Optional<FollowerProgress> faster = fittest().filter(feed -> muchSlower(ownDelay, feed.delayMicros()));
        Optional<FollowerProgress> preferred = feeds.stream()
                .filter(feed -> feed.follower() == member.config().preferred())
                .filter(feed -> feed.couldLead(commitAtLastTick))
                .filter(feed -> feed.delayMicros() < ownDelay + SLOW_MARGIN_MICROS)
                .findAny();
        notSlowAt = faster.isEmpty() ? now : notSlowAt;
        preferredUnfitAt = preferred.isEmpty() ? now : preferredUnfitAt;
        commitAtLastTick = member.log().commit();

        if (heir != null) {
            if (now >= giveUpAt) {
                heir = null;
                notBefore = now + RETRY_MILLIS;
            }
        } else if (now >= notBefore) {
            faster.filter(feed -> now - notSlowAt >= SLOW_FOR_MILLIS)
                    .or(() -> preferred.filter(feed -> now - preferredUnfitAt >= PREFERRED_FIT_FOR_MILLIS))
                    .ifPresent(this::begin);
        }
    }

    /** Waits for the last entry to commit too, so that a handover leaves no write unknown. */
    void flush() {
        long last = member.log().last().index();
        if (heir != null && !invited && heir.match() == last && member.log().commit() == last) {
            invited = true;
            invite(heir);
        }
    }

    private static boolean muchSlower(long ownMicros, long theirMicros) {
        return ownMicros > SLOW_FACTOR * theirMicros + SLOW_MARGIN_MICROS;
    }

    private Optional<FollowerProgress> fittest() {
        return feeds.stream()
                .filter(feed -> feed.couldLead(commitAtLastTick))
                .min(Comparator.comparingLong(FollowerProgress::delayMicros));
    }

    private void begin(FollowerProgress feed) {
        heir = feed;
        invited = false;
        giveUpAt = member.clock().millis() + GIVE_UP_MILLIS;
    }

    private void invite(FollowerProgress feed) {
        member.send(feed.follower(), Message.newBuilder().setHandover(Handover.getDefaultInstance()));
    }
}
