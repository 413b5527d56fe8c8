package dev.tallowpay.rpc;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one flow's calls for one shard to another tier: to the subset's preferred peer, or to a
 * neighbour when that one is gone, slow, failing or cold. A call is sent once or not at all.
 */
final class Route implements Service {
    /** Usable peers among which traffic may spill. */
    private static final int CHOICES = 3;

    /** A route without a usable peer holds this many calls while it expects one. */
    private static final int MAX_HELD = 256;

    /** Short enough that a refusal after it is still a quick one. */
    private static final long HOLD_NANOS = Duration.ofMillis(50).toNanos();

    /** A node that has hardly worked yet is slow to connect, and its few callers would rather wait. */
    private static final long COLD_HOLD_NANOS = Duration.ofSeconds(1).toNanos();

    private static final Duration HOLD_RECHECK = Duration.ofMillis(5);

    /** What a full peer costs: more than a slow one, and less than one that fails. Ties go to the one with fewest calls. */
    private static final double FULL_NANOS = 100e6;

    /** Longer than the usual deadline, so it concerns only those who would wait for half a minute. */
    private static final long GONE_NANOS = Duration.ofMillis(2_500).toNanos();

    private static final long LOOK_FOR_GONE_NANOS = GONE_NANOS / 10;

    private record Candidate(Link link, PeerScore score, OutlierEjection.Conduct conduct) {
        boolean newAndFull(long now) {
            Outgoing connection = link.open();
            return connection != null
                    && connection.full()
                    && connection.slowStart().isNew(now);
        }

        double cost(long now) {
            Outgoing connection = link.open();
            return connection != null && connection.full()
                    ? Math.max(score.cost(now), FULL_NANOS + connection.inFlight())
                    : score.cost(now);
        }
    }

    private record Scorer(Route route, Candidate peer, Outgoing connection, long sentAt, Consumer<Reply> done)
            implements Consumer<Reply> {
        @Override
        public void accept(Reply reply) {
            route.score(peer, connection, reply, sentAt);
            done.accept(reply);
        }
    }

    private final Loop loop;
    private final Links links;
    private final Subset subset;
    private final boolean heedsSilence;
    private final WorkObserver observer;
    private final WorkObserver.Work work;
    private final @Nullable Candidate[] candidates;
    private final Candidate[] usable = new Candidate[CHOICES];
    private final UsualLatency usual;
    private final SharedOutage outage;
    private final OutlierEjection ejection;
    private long lookedForGoneAt;
    private boolean hasSent;
    private int held;

    Route(Loop loop, Links links, Subset subset, UsualLatency usual, boolean heedsSilence, WorkObserver observer) {
        this.loop = loop;
        this.links = links;
        this.subset = subset;
        this.heedsSilence = heedsSilence;
        this.observer = observer;
        this.work = switch (subset.ring().getFirst().tier()) {
            case PRICING -> WorkObserver.Work.CALL_PRICING;
            case LEDGER -> WorkObserver.Work.CALL_LEDGER;
            case STORE -> WorkObserver.Work.CALL_STORE;
            case GATEWAY -> throw new IllegalArgumentException("gateways take no calls");
        };
        this.candidates = new Candidate[subset.ring().size()];
        this.outage = new SharedOutage(loop.nanos());
        this.ejection = new OutlierEjection(loop.nanos());
        this.lookedForGoneAt = loop.nanos();
        this.usual = usual;
        findUsable(subset.preferred(0, System.currentTimeMillis()));
    }

    @Override
    public void call(Call call, Consumer<Reply> done) {
        long now = loop.renewClock();
        if (call.context().deadline().expiredAt(now)
                || call.context().feedback().outlasted(links.standstills())) {
            done.accept(new Reply.Refused(Cause.EXPIRED));
            return;
        }
        Candidate chosen = choose(now);
        Outgoing connection = chosen == null ? null : chosen.link.open();
        if (chosen == null || connection == null) {
            holdOrRefuse(call, now, done);
            return;
        }
        hasSent = true;
        links.countCall(call.context().flow());
        observer.started(work, call.context(), now);
        outage.sent(chosen.link.peer().index(), now);
        connection.call(call, now, new Scorer(this, chosen, connection, now, done));
    }

    private void score(Candidate peer, Outgoing connection, Reply reply, long sentAt) {
        long now = loop.roughClock().nanos();
        boolean answered = reply instanceof Reply.Answer;
        if (answered && outage.endsAt(now)) {
            Arrays.stream(candidates).filter(Objects::nonNull).forEach(candidate -> candidate.score.forgive());
        }
        if (!outage.caught(sentAt)) {
            long excess = answered ? usual.excessOf(now - sentAt, now) : 0;
            peer.score.record(reply, excess, now);
            ejection.record(peer.conduct, reply, connection.unreadNanos(), now);
            if (answered) {
                connection.slowStart().answered(excess);
            }
        }
        if (answered && heedsSilence && now - lookedForGoneAt > LOOK_FOR_GONE_NANOS) {
            lookedForGoneAt = now;
            giveUpOnTheGone();
        }
    }

    /** A dead machine closes no connection. Another peer has answered, so the callers are better off asking again. */
    private void giveUpOnTheGone() {
        for (Candidate candidate : candidates) {
            Outgoing gone = candidate == null ? null : candidate.link.silentFor(GONE_NANOS);
            if (gone != null && gone.inFlight() > 0) {
                loop.execute(() -> gone.giveUp(done -> done instanceof Scorer scorer && scorer.route.equals(this)));
            }
        }
    }

    private @Nullable Candidate choose(long now) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        int place = subset.preferred(random.nextDouble(), subset.worksInShifts() ? System.currentTimeMillis() : 0);
        Candidate preferred = candidate(place);
        boolean present = isUsable(preferred.link) && !ejection.bans(preferred.conduct, now);
        if (present && preferred.score.cheap() && !preferred.newAndFull(now)) {
            return preferred;
        }
        int count = withoutTheBanned(findUsable(place), now);
        if (count == 0) {
            search(now);
        }
        if (count <= 1) {
            return count == 0 ? null : usable[0];
        }
        int first = present || subset.keepsCallsTogether() ? 0 : random.nextInt(count);
        Candidate one = usable[first];
        if (one.newAndFull(now)) {
            return Collections.min(
                    Arrays.asList(usable).subList(0, count), Comparator.comparingDouble(c -> c.cost(now)));
        }
        Candidate other = usable[(first + 1 + random.nextInt(count - 1)) % count];
        return one.score.passesTurn(other.cost(now), random.nextDouble(), now) ? other : one;
    }

    /** Takes a peer that is banned out of {@link #usable}, unless it is the only one. */
    private int withoutTheBanned(int count, long now) {
        for (int i = 0; i < count && count > 1; i++) {
            if (ejection.bans(usable[i].conduct, now)) {
                System.arraycopy(usable, i + 1, usable, i, count - i - 1);
                return count - 1;
            }
        }
        return count;
    }

    /**
     * Looks harder for a peer. Idle links are seldom pinged, so one that says it stands by may since have lost power and
     * come back to lead.
     */
    private void search(long now) {
        for (Candidate candidate : candidates) {
            if (candidate == null) {
                continue;
            }
            Outgoing connection = candidate.link.open();
            if (connection == null) {
                candidate.link.missed(now);
            } else {
                connection.heartbeat().sent(now);
            }
        }
    }

    /** Fills {@link #usable}, opening links only as far round the ring as it has to. */
    private int findUsable(int place) {
        int count = 0;
        int promising = 0;
        for (int step : subset.detours()) {
            Candidate candidate = candidate(subset.detour(place, step));
            if (isUsable(candidate.link)) {
                usable[count++] = candidate;
            } else if (candidate.link.untried()) {
                promising++;
            }
            if (count + promising == CHOICES) {
                break;
            }
        }
        return count;
    }

    private Candidate candidate(int place) {
        Candidate candidate = candidates[place];
        if (candidate == null) {
            candidate = new Candidate(
                    links.to(subset.ring().get(place)),
                    new PeerScore(subset.worksInShifts(), loop.nanos()),
                    new OutlierEjection.Conduct());
            candidates[place] = candidate;
        }
        return candidate;
    }

    /** Whether calls would go where they should, with no link still to be made. */
    boolean isOpen() {
        return findUsable(subset.preferred(0, System.currentTimeMillis())) > 0
                && subset.nearest().stream().map(links::to).noneMatch(Link::untried);
    }

    /** The same flow's route to other peers. What its calls usually take has not changed. */
    Route through(Subset next) {
        return new Route(loop, links, next, usual, heedsSilence, observer);
    }

    Subset subset() {
        return subset;
    }

    private boolean isUsable(Link link) {
        Outgoing connection = link.open();
        return connection != null
                && connection.standing() == Standing.SERVING
                && !(heedsSilence && connection.heartbeat().silent());
    }

    /** Whether a first link is still being made, or a peer has only just stood down, as a leader does for its heir. */
    private boolean expectsPeer(long now) {
        long connectingNanos = links.cold() ? COLD_HOLD_NANOS : HOLD_NANOS;
        for (Candidate candidate : candidates) {
            if (candidate == null) {
                continue;
            }
            Link link = candidate.link;
            Outgoing connection = link.open();
            if (connection == null
                    ? !hasSent && link.untried() && now - link.madeAt() <= connectingNanos
                    : connection.stoodDownAfter(now - HOLD_NANOS)) {
                return true;
            }
        }
        return false;
    }

    /** Such a peer is paused or cut off. Unlike one that is gone, it will be back at full speed. */
    private boolean anyIsOnlySilent() {
        for (Candidate candidate : candidates) {
            Outgoing connection = candidate == null ? null : candidate.link.open();
            if (connection != null && connection.standing() == Standing.SERVING) {
                return true;
            }
        }
        return false;
    }

    private void holdOrRefuse(Call call, long now, Consumer<Reply> done) {
        if (held >= MAX_HELD || !expectsPeer(now)) {
            done.accept(new Reply.Refused(anyIsOnlySilent() ? Cause.STALLED : Cause.UNAVAILABLE));
            return;
        }
        held++;
        loop.after(HOLD_RECHECK, () -> {
            held--;
            call(call, done);
        });
    }
}
