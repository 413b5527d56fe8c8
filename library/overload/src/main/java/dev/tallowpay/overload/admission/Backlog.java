package dev.tallowpay.overload.admission;

import dev.tallowpay.overload.Arrival;
import dev.tallowpay.overload.ByteAllowance;
import dev.tallowpay.overload.WaitQueue;
import dev.tallowpay.overload.WaitQueue.Offer;
import dev.tallowpay.overload.admission.AdmissionSettings.CatchUp;
import dev.tallowpay.overload.admission.Attempt.Origin;
import dev.tallowpay.overload.admission.RetryBudgetAccount.Payment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** The attempts whose deadlines let them wait out a fault, in a queue for each path. The queues take turns at the spare. */
final class Backlog {
    /** After so many ticks it is the callers who have gone, and not this process that stood still. */
    private static final int DESERTED_TICKS = 10;
    /** A tick looks at about so many for callers who have hung up. Looking at all would leave a long queue no time to drain. */
    private static final int SWEPT_PER_TICK = 4_096;

    /** Stands for whatever else an attempt needs beside its own path, which stays open for the others. */
    final Path beside;

    private final TrafficClass traffic;
    private final RetryBudgetAccount spare;
    private final ByteAllowance memory;
    private final CatchUp catchUp;
    private final List<Path> paths = new ArrayList<>();

    /** Those that have a queue, in the order of their turns. */
    private final ArrayDeque<Path> occupied = new ArrayDeque<>();

    private int desertedTicks;

    Backlog(TrafficClass traffic, ByteAllowance memory, CatchUp catchUp) {
        this.traffic = traffic;
        this.spare = traffic.spare();
        this.memory = memory;
        this.catchUp = catchUp;
        this.beside = new Path(traffic.clock(), memory);
    }

    boolean isEmpty() {
        return occupied.isEmpty();
    }

    Path pathOf(Arrival arrival) {
        while (paths.size() <= arrival.shard()) {
            paths.add(new Path(traffic.clock(), memory));
        }
        return paths.get(arrival.shard());
    }

    /** The path whose oldest goes before this attempt: its own, or for a first attempt one that has passed callers to its own. */
    Path aheadOf(Attempt attempt) {
        Path ahead = attempt.path;
        if (attempt.kind == AttemptKind.FIRST && !occupied.isEmpty() && !ahead.queue.closed()) {
            for (Path other : occupied) {
                if (other.heirs.get(attempt.arrival.shard())
                        && !other.queue.closed()
                        && !other.blocked
                        && other.queue.oldestNanos() > ahead.queue.oldestNanos()) {
                    ahead = other;
                }
            }
        }
        return ahead;
    }

    /** Where there is a queue, whoever can wait joins it or is refused. Says whether that was so. */
    boolean takes(Attempt attempt, long now) {
        Path path = attempt.path;
        Path ahead = aheadOf(attempt);
        if (ahead.queue.size() == 0 || attempt.arrival.endsDoubt() || path.down(now)) {
            return false;
        }
        if (attempt.date.proves() && ahead.mereGuess) {
            return false;
        }
        Offer offer = offer(attempt, attempt.kind == AttemptKind.LATE || !ahead.equals(path));
        // One who is about to expire goes before a newcomer, who can still be refused in time.
        if (offer == Offer.CANNOT_WAIT && !(attempt.kind == AttemptKind.FIRST && ahead.queue.urgent())) {
            return false;
        }
        if (offer != Offer.WAITS) {
            attempt.refuse(offer == Offer.UNFAIR ? Reason.UNFAIR : Reason.OVERLOADED);
        }
        return true;
    }

    /** Gives the send of a first attempt that it took to whoever has waited longest. The ceiling may hold back so many. */
    void payForOldest(Path path, boolean needsToken, double mostHeldBack, long now) {
        if (needsToken) {
            path.prepaid = (int) Math.min(path.prepaid + 1, mostHeldBack / occupied.size() + 1);
            path.blocked = false;
        } else {
            release(path, Payment.FIRST_ATTEMPT, now);
        }
    }

    /** Only a closed path, a pause or a silence starts a queue, so lasting overload is refused. */
    void queueOrRefuse(Attempt attempt, Reason reason, long now) {
        if (attempt.path.down(now) || offer(attempt, true) != Offer.WAITS) {
            attempt.refuse(reason);
        }
    }

    private Offer offer(Attempt attempt, boolean heldUp) {
        if (!WaitQueue.isPatient(attempt.arrival)) {
            return Offer.CANNOT_WAIT;
        }
        Offer offer = attempt.path.queue.offer(attempt, traffic.usualRate() / paths.size(), heldUp);
        if (offer == Offer.WAITS) {
            attempt.job.queued();
            if (attempt.path.queue.size() == 1) {
                attempt.path.mereGuess = attempt.needsToken()
                        && attempt.arrival.ageNanos() == Arrival.UNDATED
                        && !attempt.path.queue.closed();
            }
            enlist(attempt.path);
        }
        return offer;
    }

    /** For one that has waited too long to be refused, and whose send did nothing. */
    void putBack(Attempt attempt, boolean sentOn) {
        attempt.path.blocked |= !sentOn;
        attempt.path.queue.putBack(attempt);
        enlist(attempt.path);
    }

    /** The same, if it was a service beside its path that failed it. False if there is no room. */
    boolean keepsBeside(Attempt attempt, long now) {
        if (!memory.fits(attempt.bytes(), 1)) {
            return false;
        }
        beside.foundClosed(now);
        beside.queue.putBack(attempt);
        enlist(beside);
        return true;
    }

    private void enlist(Path path) {
        if (path.queue.size() == 1 && !occupied.contains(path)) {
            path.heirs.clear();
            occupied.addLast(path);
        }
    }

    /** Under the ceiling, those who are about to expire take the tokens of newcomers, who can still be refused in time. */
    void sendUrgent(long now) {
        for (int turns = spare.underCeiling() ? occupied.size() : 0; turns > 0; turns--) {
            Path path = occupied.removeFirst();
            occupied.addLast(path);
            while (!path.blocked && path.queue.urgent() && spare.payToken(now) != Payment.NONE) {
                path.prepaid = Math.max(0, path.prepaid - 1);
                release(path, Payment.TOKEN, now);
            }
        }
    }

    /** Sends all that can be paid for. */
    void send(boolean mayUseSpare, long now) {
        for (int unpaid = 0; unpaid < occupied.size(); ) {
            Path path = occupied.removeFirst();
            if (path.queue.size() == 0) {
                continue;
            }
            occupied.addLast(path);
            Payment payment = path.blocked ? Payment.NONE : pay(path, mayUseSpare, now);
            unpaid = payment == Payment.NONE ? unpaid + 1 : 0;
            if (payment != Payment.NONE) {
                release(path, payment, now);
            }
        }
    }

    private Payment pay(Path path, boolean mayUseSpare, long now) {
        if (catchUp == CatchUp.CAPACITY && !path.queue.closed()) {
            return Payment.CAPACITY;
        }
        path.prepaid = traffic.marked().capped() || traffic.unmarked().capped() ? path.prepaid : 0;
        if (path.prepaid > 0) {
            Payment payment = spare.payToken(now);
            path.prepaid -= payment == Payment.NONE ? 0 : 1;
            return payment;
        }
        if (!mayUseSpare || path.justTried(now)) {
            return Payment.NONE;
        }
        return path.queue.closed() ? spare.payTrial(now) : spare.payFromTheRest(true, now);
    }

    private void release(Path path, Payment payment, long now) {
        Attempt next = path.queue.next();
        for (; next != null && next.overAt(now); next = path.queue.next()) {
            next.refuse(Reason.EXPIRED);
        }
        if (next == null) {
            spare.refund(payment);
            return;
        }
        int holder = next.arrival.shardNow();
        if (holder != next.arrival.shard() && path.equals(next.path)) {
            path.heirs.set(holder);
        }
        path.blocked = path.queue.closed();
        next.send(path.queue.closed() ? Origin.TRIAL : Origin.QUEUE, payment, now);
    }

    /**
     * Refuses those who would be over by the next tick.
     *
     * @param unfunded whether the spare that would pay for them is now earned at other servers. They are then sent there.
     */
    void tick(long nextTick, boolean unfunded) {
        desertedTicks = unfunded ? desertedTicks + 1 : 0;
        boolean deserted = desertedTicks > DESERTED_TICKS;
        int oneIn = deserted ? 1 : 1 + size() / SWEPT_PER_TICK;
        List<Attempt> over = new ArrayList<>();
        for (Path path : occupied) {
            path.blocked = false;
            over.addAll(path.queue.sweep(attempt -> deserted || attempt.overAt(nextTick), nextTick, oneIn));
        }
        over.forEach(attempt -> attempt.refuse(attempt.overAt(nextTick) ? Reason.EXPIRED : Reason.UNAVAILABLE));
    }

    int size() {
        return occupied.stream().mapToInt(path -> path.queue.size()).sum();
    }

    long oldestNanos() {
        return occupied.stream()
                .mapToLong(path -> path.queue.oldestNanos())
                .max()
                .orElse(0);
    }
}
