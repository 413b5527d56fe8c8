package dev.tallowpay.overload.admission;

import dev.tallowpay.overload.Arrival;
import dev.tallowpay.overload.EarlyCalls;
import dev.tallowpay.overload.Hint;
import dev.tallowpay.overload.RefusedKeys;
import dev.tallowpay.overload.RetryPlan;
import dev.tallowpay.overload.StaleWorkFilter;
import dev.tallowpay.overload.TicketOffice;
import dev.tallowpay.overload.Visit;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;

/** Tells a refused caller when to return, and knows it when it does. Slots are laid end to end, at the pace of the spare. */
final class Bookings {
    private static final long STALE_NANOS = StaleWorkFilter.LONGEST_WAIT.toNanos();
    private static final long SHORTEST_HINT_NANOS = Duration.ofSeconds(1).toNanos();

    /** Without a ticket, a caller is on time from so long before its slot until so long after. It may round up to seconds. */
    private static final long EARLY_NANOS = Duration.ofMillis(100).toNanos();

    private static final long GRACE_NANOS = Duration.ofMillis(1_500).toNanos();

    /** The patience that a slot leaves for the attempt itself. */
    private static final long LAST_ATTEMPT_NANOS = Duration.ofMillis(400).toNanos();

    /** The furthest slot for a close, and for those who could otherwise take all: a heavy caller, or one who only claims to retry. */
    private static final long NEAR_NANOS = Duration.ofSeconds(5).toNanos();

    /** No slot is further off, however patient the caller. */
    private static final long HORIZON_NANOS = 3 * Population.PATIENCE_NANOS;

    private final RefusedKeys refused;
    private final TicketOffice tickets;
    private final EarlyCalls early;
    private final Fleet fleet;
    private final RandomGenerator random;

    Bookings(RefusedKeys refused, TicketOffice tickets, EarlyCalls early, Fleet fleet, RandomGenerator random) {
        this.refused = refused;
        this.tickets = tickets;
        this.early = early;
        this.fleet = fleet;
        this.random = random;
    }

    /** Call it once for each arrival. A slot is good for one. */
    AttemptKind classify(Arrival arrival, long now) {
        long intention = arrival.intention();
        boolean known = identifiable(arrival) && refused.contains(intention);
        String ticket = arrival.ticket();
        if (!known && ticket == null) {
            if (arrival.number() > 1) {
                return AttemptKind.RESENT;
            }
            return now - arrival.arrivedAt() > STALE_NANOS ? AttemptKind.LATE : AttemptKind.FIRST;
        }
        long slot = known ? refused.slot(intention).orElse(Long.MIN_VALUE) : Long.MIN_VALUE;
        boolean onTime = (ticket != null && tickets.redeem(ticket, intention) != TicketOffice.Standing.VOID)
                || (slot <= EARLY_NANOS && slot >= -GRACE_NANOS);
        if (onTime) {
            refused.vacate(intention);
        }
        return onTime ? AttemptKind.BOOKED : AttemptKind.UNBOOKED;
    }

    /** The same read may well be asked twice, so only its caller can say whether it is a retry. */
    private static boolean identifiable(Arrival arrival) {
        return arrival.keyed() || arrival.endsDoubt();
    }

    /** For an attempt that ends without an answer. */
    Hint seeOff(Arrival arrival, AttemptKind kind, Reason reason, TrafficClass traffic, boolean pathDown) {
        long now = traffic.clock().nanos();
        Population population = traffic.populationOf(arrival);
        if (arrival.number() == 0) {
            population.refusedUnmarked(identifiable(arrival), reason, now);
        }
        // A path that stays down must not take the slots of the others, or keep them from learning their rate.
        if (pathDown) {
            return withoutSlot(arrival, 0);
        }
        population.count(Stat.REFUSED, kind.unseen() ? 1 : 0);
        return book(arrival, kind, reason, population, traffic.spare(), now);
    }

    private Hint book(
            Arrival arrival, AttemptKind kind, Reason reason, Population population, SpareAccount spare, long now) {
        long intention = arrival.intention();
        long patience = (arrival.patienceNanos() > 0 ? arrival.patienceNanos() : Population.PATIENCE_NANOS)
                - (now - arrival.arrivedAt());
        // One slot for each request in the whole fleet: a caller who comes back early cannot take more.
        long held = identifiable(arrival) ? refused.slot(intention).orElse(0) : 0;
        if (held > 0) {
            return new Hint(held, held < patience ? tickets.issue(intention, held) : null);
        }
        boolean near = arrival.endsDoubt() || kind == AttemptKind.RESENT || reason == Reason.UNFAIR;
        // A caller who has timed out has chosen a time of its own.
        boolean gone = arrival.deadline().expiredAt(now - RetryPlan.ANSWER_GRACE.toNanos());
        long latest = Math.min(near ? NEAR_NANOS : HORIZON_NANOS, patience - LAST_ATTEMPT_NANOS);
        boolean unrecognisable = arrival.number() == 0 && !identifiable(arrival);
        OptionalLong slot = gone || unrecognisable ? OptionalLong.empty() : takeSlot(population, spare, latest, now);
        if (slot.isPresent()) {
            remember(arrival, slot);
            return new Hint(slot.getAsLong(), tickets.issue(intention, slot.getAsLong()));
        }
        // There is no room before the last slot, and as many again may be waiting for that.
        long ahead = arrival.endsDoubt() || unrecognisable ? 0 : population.bookedAheadNanos(now);
        return withoutSlot(arrival, ahead);
    }

    private Hint withoutSlot(Arrival arrival, long notBeforeNanos) {
        remember(arrival, OptionalLong.empty());
        long from = Math.max(SHORTEST_HINT_NANOS, Math.min(notBeforeNanos, Population.PATIENCE_NANOS));
        return new Hint(random.nextLong(from, 2 * from), null);
    }

    private void remember(Arrival arrival, OptionalLong slot) {
        if (identifiable(arrival)) {
            refused.add(arrival.intention(), slot);
        }
    }

    private OptionalLong takeSlot(Population population, SpareAccount spare, long latestNanos, long now) {
        long wait = Math.max(SHORTEST_HINT_NANOS, population.bookedAheadNanos(now));
        double perSecond = spare.slotsPerSecond(population, now + wait);
        double step = 1e9 / perSecond;
        // Servers begin at different points of the first step, so that their slots interleave.
        double slot = wait + (wait == SHORTEST_HINT_NANOS ? step * (fleet.phase() - 0.5 / fleet.servers()) : 0);
        if (perSecond == 0 || slot > latestNanos) {
            return OptionalLong.empty();
        }
        population.nextSlotAt = now + (long) (slot + step);
        population.slotsPerSecond = perSecond;
        return OptionalLong.of((long) slot);
    }

    /** Books the return of a request that came too early, outside the spare, if {@link EarlyCalls} allows that. */
    Optional<Hint> bookEarly(Arrival arrival, AttemptKind kind) {
        Visit visit =
                kind == AttemptKind.FIRST ? Visit.FIRST : kind == AttemptKind.BOOKED ? Visit.BOOKED : Visit.WALK_IN;
        if (!early.tooEarly(arrival.intention(), visit)) {
            return Optional.empty();
        }
        refused.add(arrival.intention(), OptionalLong.of(EarlyCalls.WAIT_NANOS));
        return Optional.of(new Hint(EarlyCalls.WAIT_NANOS, tickets.issue(arrival.intention(), EarlyCalls.WAIT_NANOS)));
    }

    /** Whether it is such a return. */
    boolean returnsFree(Arrival booked) {
        return early.takeFreeReturn(booked.intention()) && !early.failing();
    }

    void retryAnswered(Arrival arrival) {
        early.retryAnswered(arrival.intention());
    }
}
