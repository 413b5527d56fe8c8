package dev.tallowpay.overload.admission;

import dev.tallowpay.overload.Arrival;
import dev.tallowpay.overload.Hint;
import dev.tallowpay.overload.RefusedKeys;
import dev.tallowpay.overload.RetryBudget;
import dev.tallowpay.overload.RetryPlan;
import dev.tallowpay.overload.StaleWorkFilter;
import dev.tallowpay.overload.TicketOffice;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;

/** Tells a refused caller when to return, and knows it when it does. Slots are laid end to end, at the pace of the spare. */
final class Bookings {
    private static final long STALE_NANOS = StaleWorkFilter.LONGEST_WAIT.toNanos();

    /** Without a ticket, a caller is on time only until so long after its slot. It may round up to seconds. */
    private static final long GRACE_NANOS = Duration.ofMillis(1_500).toNanos();

    /** The patience that a slot leaves for the attempt itself. */
    private static final long LAST_ATTEMPT_NANOS = Duration.ofMillis(400).toNanos();

    /** The furthest slot for a close, and for those who could otherwise take all: a heavy caller, or one who only claims to retry. */
    private static final long NEAR_NANOS = Duration.ofSeconds(5).toNanos();

    /** A read that comes again any later is taken to be asked anew. */
    private static final long READ_RETURNS_NANOS = Duration.ofSeconds(10).toNanos();

    /** No slot is further off, however patient the caller. */
    private static final long HORIZON_NANOS = 3 * Population.PATIENCE_NANOS;

    /** What slots leave of the bound on arrivals, for each first attempt. Chance takes all of it in light traffic. */
    private static final double BESIDE_SLOTS = 0.2 - RetryBudget.MAX_SHARE;

    private static final double MOST_SECOND_CHANCES = 0.015;

    private final RefusedKeys refused;
    private final TicketOffice tickets;
    private final EarlyCalls early;
    private final RandomGenerator random;

    Bookings(RefusedKeys refused, TicketOffice tickets, EarlyCalls early, RandomGenerator random) {
        this.refused = refused;
        this.tickets = tickets;
        this.early = early;
        this.random = random;
    }

    /** Call it once for each arrival. A slot is good for one. */
    AttemptKind classify(Arrival arrival, RefusedReads reads, long now) {
        long intention = arrival.intention();
        boolean known = identifiable(arrival) && refused.contains(intention);
        String ticket = arrival.ticket();
        if (!known && ticket == null) {
            if (arrival.number() > 1) {
                return AttemptKind.RESENT;
            }
            if (isUnmarkedRead(arrival) && reads.many() && refused.contains(intention)) {
                return AttemptKind.REPEAT;
            }
            return now - arrival.arrivedAt() > STALE_NANOS ? AttemptKind.LATE : AttemptKind.FIRST;
        }
        long slot = known ? refused.slot(intention).orElse(Long.MIN_VALUE) : Long.MIN_VALUE;
        boolean redeemed = ticket != null && tickets.redeem(ticket, intention);
        if (!redeemed && !(TicketOffice.isDue(slot) && slot >= -GRACE_NANOS)) {
            // Whoever was deferred must leave room for those who hold real slots.
            return ticket != null && tickets.redeem(ticket, deferred(intention))
                    ? AttemptKind.ROUNDED
                    : AttemptKind.UNBOOKED;
        }
        refused.vacate(intention);
        boolean mayRound = arrival.number() > 0 && !(redeemed && arrival.patienceNanos() > 0);
        return mayRound ? AttemptKind.ROUNDED : AttemptKind.BOOKED;
    }

    private static boolean isUnmarkedRead(Arrival arrival) {
        return arrival.number() == 0 && arrival.intention() != 0 && !identifiable(arrival);
    }

    /** The same read may well be asked twice, so only its caller can say whether it is a retry. */
    private static boolean identifiable(Arrival arrival) {
        return arrival.keyed() || arrival.endsDoubt();
    }

    /** The caller of this write may not know its fate. That is kept among the refusals, and so reaches the same servers. */
    void noteDoubt(Arrival write) {
        if (write.keyed()) {
            refused.add(Long.reverse(write.intention()), OptionalLong.empty());
        }
    }

    /** Whether it closes a key that was refused and no more, so that its caller is in no doubt. */
    boolean closesRefusedKey(Arrival close) {
        long write = ~close.intention();
        return refused.contains(write) && !refused.contains(Long.reverse(write));
    }

    /** For an attempt that ends without an answer. */
    Hint seeOff(Arrival arrival, AttemptKind kind, Reason reason, TrafficClass traffic, boolean pathDown) {
        long now = traffic.clock().nanos();
        Population population = traffic.populationOf(arrival);
        if (isUnmarkedRead(arrival)) {
            traffic.reads().refused(reason, now);
        } else if (arrival.number() == 0) {
            population.refusedUnmarked(now);
        }
        if (gone(arrival, now) || kind == AttemptKind.RESENT || kind == AttemptKind.INVITED) {
            noteDoubt(arrival);
        }
        // A path that stays down must not take the slots of the others, or keep them from learning their rate.
        if (pathDown) {
            return withoutSlot(arrival, 0);
        }
        population.count(Stat.REFUSED, kind.unseen() ? 1 : 0);
        return book(arrival, kind, reason, population, traffic.spare(), now);
    }

    private Hint book(
            Arrival arrival,
            AttemptKind kind,
            Reason reason,
            Population population,
            RetryBudgetAccount spare,
            long now) {
        long intention = arrival.intention();
        long patience = patienceLeft(arrival, now);
        // One slot for each request in the whole fleet: a caller who comes back early cannot take more.
        long held = identifiable(arrival) ? refused.slot(intention).orElse(0) : 0;
        if (held > 0) {
            return new Hint(held, held < patience ? tickets.issue(intention, held) : null);
        }
        boolean near = arrival.endsDoubt() || (kind == AttemptKind.RESENT && intention != 0) || reason == Reason.UNFAIR;
        long latest = Math.min(near ? NEAR_NANOS : HORIZON_NANOS, patience - LAST_ATTEMPT_NANOS);
        boolean repeat = kind == AttemptKind.REPEAT;
        OptionalLong slot = gone(arrival, now) || repeat
                ? OptionalLong.empty()
                : takeSlot(population, arrival.number() > 0, spare, latest, now);
        if (slot.isEmpty() && kind == AttemptKind.BOOKED && arrival.number() > 0 && !near && !gone(arrival, now)) {
            slot = secondChance(population, spare, latest, now);
        }
        if (slot.isPresent()) {
            remember(arrival, slot);
            return new Hint(slot.getAsLong(), tickets.issue(intention, slot.getAsLong()));
        }
        population.count(Stat.CLOSES_REFUSED, arrival.endsDoubt() && !closesRefusedKey(arrival) ? 1 : 0);
        // There is no room before the last slot, and as many again may be waiting for that.
        long ahead = arrival.endsDoubt() || repeat ? 0 : population.slots.aheadNanos(now);
        return withoutSlot(arrival, ahead);
    }

    private static long patienceLeft(Arrival arrival, long now) {
        return (arrival.patienceNanos() > 0 ? arrival.patienceNanos() : Population.PATIENCE_NANOS)
                - (now - arrival.arrivedAt());
    }

    /** See {@link AdmissionController#defer}. An unmarked caller needs no ticket, since it will come as new. */
    Optional<Hint> defer(Arrival claimed, long notBeforeNanos, TrafficClass traffic) {
        if (claimed.number() == 0) {
            return Optional.empty();
        }
        long then = traffic.clock().nanos() + notBeforeNanos;
        Population marked = traffic.marked();
        OptionalLong slot = marked.deferrals.take(
                traffic.spare().slotsPerSecond(marked, then), patienceLeft(claimed, then) - LAST_ATTEMPT_NANOS, then);
        if (slot.isEmpty()) {
            return Optional.empty();
        }
        long wait = notBeforeNanos + slot.getAsLong();
        return Optional.of(new Hint(wait, tickets.issue(deferred(claimed.intention()), wait)));
    }

    /** What the ticket of a deferral is signed for. */
    private static long deferred(long intention) {
        return intention + 1;
    }

    /** A caller who has timed out has chosen a time of its own. */
    private static boolean gone(Arrival arrival, long now) {
        return arrival.deadline().expiredAt(now - RetryPlan.ANSWER_GRACE.toNanos());
    }

    private Hint withoutSlot(Arrival arrival, long notBeforeNanos) {
        remember(arrival, OptionalLong.empty());
        long from = Math.max(BookingTimes.SOONEST_NANOS, Math.min(notBeforeNanos, Population.PATIENCE_NANOS));
        return new Hint(random.nextLong(from, 2 * from), null);
    }

    private void remember(Arrival arrival, OptionalLong slot) {
        if (identifiable(arrival)) {
            refused.add(arrival.intention(), slot);
        } else if (isUnmarkedRead(arrival)) {
            refused.addFor(arrival.intention(), slot.orElse(0) + READ_RETURNS_NANOS);
        }
    }

    private static OptionalLong takeSlot(
            Population population, boolean marked, RetryBudgetAccount spare, long latestNanos, long now) {
        long then = now + Math.max(BookingTimes.SOONEST_NANOS, population.slots.aheadNanos(now));
        double perSecond = spare.slotsPerSecond(population, then) * (marked ? 1 : takenOver(population));
        return population.slots.take(perSecond, latestNanos, now);
    }

    /**
     * A hiccup turns away a few who come when told. The oldest of them would be lost, while the book goes on past their patience.
     * So a few slots are given twice. That sends nothing more on: it turns away as many others, most of whom can wait longer.
     */
    private static OptionalLong secondChance(
            Population population, RetryBudgetAccount spare, long latestNanos, long now) {
        double room = BESIDE_SLOTS - Ceiling.CHANCE / Math.sqrt(population.steady() + 1);
        double part = Math.min(MOST_SECOND_CHANCES, room) / RetryBudget.MAX_SHARE;
        return part > 0
                ? population.secondChances.take(part * spare.slotsPerSecond(population, now), latestNanos, now)
                : OptionalLong.empty();
    }

    /**
     * How many times its usual part of the callers this server has for certain, as when another is away. It gives that one's slots
     * too. The two books may then overlap, which callers who mark their attempts must be spared: see journal/regressions-in-admission.md.
     */
    private static double takenOver(Population population) {
        double own = population.demand() - MissingRequests.CHANCE * Math.sqrt(population.demand());
        double all = Math.max(1, Math.max(population.fleetDemand(), population.steady()));
        return Math.max(1, own / all / population.part());
    }

    /** Books the return of a request that came too early, outside the spare, if {@link EarlyCalls} allows that. */
    Optional<Hint> bookEarly(Arrival arrival, AttemptKind kind) {
        if (!early.tooEarly(arrival.intention(), kind)) {
            return Optional.empty();
        }
        refused.add(arrival.intention(), OptionalLong.of(EarlyCalls.WAIT_NANOS));
        return Optional.of(new Hint(EarlyCalls.WAIT_NANOS, tickets.issue(arrival.intention(), EarlyCalls.WAIT_NANOS)));
    }

    /** Whether it is such a return. */
    boolean returnsFree(Arrival booked) {
        return early.takeFreeReturn(booked.intention()) && !early.failing();
    }

    void answered(Arrival arrival, AttemptKind kind, RefusedReads reads, long now) {
        if (kind != AttemptKind.FIRST) {
            early.retryAnswered(arrival.intention());
        }
        if (isUnmarkedRead(arrival) && reads.answerSettles(now)) {
            refused.remove(arrival.intention());
        }
    }
}
