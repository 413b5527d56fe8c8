package dev.tallowpay.raft;

import dev.tallowpay.raft.wire.Handover;
import dev.tallowpay.raft.wire.Message;
import java.util.Comparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * When and to whom a leader hands over: because it is stopping, because it is much slower than a follower,
 * because it is to lose its vote, or because the group's preferred leader is back. It stops serving, lets the heir catch up, and invites
 * it to stand, which takes a few round trips where a timeout would take 400 ms.
 */
final class LeadershipTransfer {
    /** Both must be exceeded, so a disk or machine that is slow for all moves nothing. */
    private static final long SLOW_MARGIN_MICROS = 25_000;

    private static final int SLOW_FACTOR = 4;
    private static final long SLOW_FOR_MILLIS = 400;

    /** A wait for the CPU is steadier than a disk's syncs, so less of it is a reason to go to another machine. */
    private static final long STARVED_MARGIN_MICROS = 6_000;

    private static final int STARVED_FACTOR = 3;

    /** More than one pause can cause. A machine so starved may soon be too far behind to hand over, so it hurries. */
    private static final long ACUTE_MARGIN_MICROS = 19_000;

    /** In this time the followers have said whether they are as starved. One tick that is so late takes it. */
    private static final long ACUTE_FOR_MILLIS = 100;

    /** Leading may itself be what starves a full machine, and such a slight reason moves it only once in this time. */
    private static final long LEAST_TENURE_MILLIS = 10_000;

    /** In ticks. */
    private static final int SMOOTHING = 64;

    /** A handover refuses a few calls, so balance waits until the trouble is well over. */
    private static final long PREFERRED_FIT_FOR_MILLIS = 30_000;

    private static final long GIVE_UP_MILLIS = 300;
    private static final long RETRY_MILLIS = 5_000;

    private final Member member;
    private final Followers followers;

    private final long ledFrom;
    private long usualOwnMicros;
    private long usualPreferredMicros;
    private long commitAtLastTick;
    private long notSlowAt;
    private long preferredUnfitAt;
    private long notBefore;

    private @Nullable FollowerProgress heir;
    private long giveUpAt;
    private boolean invited;

    LeadershipTransfer(Member member, Followers followers) {
        this.member = member;
        this.followers = followers;
        notSlowAt = member.clock().millis();
        preferredUnfitAt = notSlowAt;
        ledFrom = notSlowAt;
    }

    boolean underWay() {
        return heir != null;
    }

    /** Whether this leader is not even half as slow as it must be to hand over. */
    boolean isRemote() {
        return member.delayMicros() < SLOW_MARGIN_MICROS / 2
                && (member.host().delayNanos() / 1_000 < STARVED_MARGIN_MICROS / 2
                        || followers.voters().stream()
                                .noneMatch(feed -> member.host().isElsewhere(feed.follower())));
    }

    /** Hands over to the fittest follower, if there is one. */
    void retire() {
        if (heir == null) {
            fittest().ifPresent(this::begin);
        }
    }

    /** The same, for a leader that is in no hurry, and so waits after a handover has failed. */
    void stepAside() {
        if (member.clock().millis() >= notBefore) {
            retire();
        }
    }

    boolean couldInherit(FollowerProgress feed) {
        return feed.couldLead(commitAtLastTick);
    }

    /** For a leader that hears nobody. If they still hear it, this saves them waiting out a timeout. */
    void abdicate() {
        followers.voters().stream()
                .max(Comparator.comparingLong(FollowerProgress::match))
                .ifPresent(this::invite);
    }

    void tick() {
        long now = member.clock().millis();
        long ownDelay = member.delayMicros();
        long ownWait = member.host().delayNanos() / 1_000;
        boolean settled = now - ledFrom >= LEAST_TENURE_MILLIS;
        Optional<FollowerProgress> faster = fittest()
                .filter(feed -> muchSlower(ownDelay, feed.delayMicros())
                        || (settled && starved(ownWait, feed.delayMicros(), feed)));
        Optional<FollowerProgress> preferred = followers.voters().stream()
                .filter(feed -> member.rank(feed.follower()) == 0)
                .filter(this::couldInherit)
                .filter(feed -> feed.delayMicros() < ownDelay + SLOW_MARGIN_MICROS)
                .findAny();
        usualOwnMicros += (ownDelay - usualOwnMicros) / SMOOTHING;
        preferred.ifPresent(feed -> usualPreferredMicros += (feed.delayMicros() - usualPreferredMicros) / SMOOTHING);
        notSlowAt = faster.isEmpty() ? now : notSlowAt;
        boolean preferredFit = preferred
                .filter(feed -> !starved(usualPreferredMicros, usualOwnMicros, feed))
                .isPresent();
        preferredUnfitAt = preferredFit ? preferredUnfitAt : now;
        commitAtLastTick = member.log().commit();

        if (heir != null) {
            if (now >= giveUpAt) {
                heir = null;
                notBefore = now + RETRY_MILLIS;
            }
        } else if (now >= notBefore) {
            faster.filter(feed -> now - notSlowAt >= SLOW_FOR_MILLIS
                            || (settled && now - notSlowAt >= ACUTE_FOR_MILLIS && acute(ownWait, feed)))
                    .or(() ->
                            preferred.filter(feed -> now - preferredUnfitAt >= PREFERRED_FIT_FOR_MILLIS && allAnswer()))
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

    /** An heir would begin again to count how long a voter has been silent. */
    private boolean allAnswer() {
        return followers.voters().stream().allMatch(feed -> feed.silentMillis() < Leader.QUORUM_TIMEOUT_MILLIS);
    }

    private static boolean muchSlower(long ownMicros, long theirMicros) {
        return ownMicros > SLOW_FACTOR * theirMicros + SLOW_MARGIN_MICROS;
    }

    private boolean starved(long oneMicros, long otherMicros, FollowerProgress peer) {
        return oneMicros > STARVED_FACTOR * otherMicros + STARVED_MARGIN_MICROS
                && member.host().isElsewhere(peer.follower());
    }

    private boolean acute(long ownMicros, FollowerProgress peer) {
        return ownMicros > peer.delayMicros() + ACUTE_MARGIN_MICROS && starved(ownMicros, peer.delayMicros(), peer);
    }

    private Optional<FollowerProgress> fittest() {
        return followers.voters().stream()
                .filter(this::couldInherit)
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
