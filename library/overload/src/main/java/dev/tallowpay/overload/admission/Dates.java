package dev.tallowpay.overload.admission;

import dev.tallowpay.overload.Arrival;
import dev.tallowpay.overload.Began;
import java.util.Arrays;

/**
 * What the dates of one population's first attempts prove at this server. Clocks may be wrong, links slow and keys old, so a date
 * is judged by what is usual. See journal/dated-requests.md.
 */
final class Dates {
    enum Finding {
        /** It is undated, or its date proves nothing. */
        NONE,
        /** It is neither a retry nor a late copy, or it stands for a request that is neither. It need not wait. */
        NEW,
        /** The same, while others want the spare. It may be part of a bunch: the last that a link held still look new when it heals. */
        BUNCHED,
        /** It ends a run of requests from a time that lacked them. */
        KEPT_BACK;

        boolean proves() {
            return this == NEW || this == BUNCHED;
        }
    }

    /** What is usual is taken from about so many requests, and reviewed after a tenth of them. */
    private static final int SAMPLE = 1024;

    /** Requests that are not fresh may be this much more common than usual. */
    private static final double MARGIN = 0.1;

    /** The usual age is that of the youngest part in so many. A fresh request stands for no more, itself included. */
    private static final int PARTS = 4;

    private static final double MOST_VOUCHERS = 60;
    private static final double RUN = 10;

    private final Shortfall shortfall;
    private final long[] ages = new long[SAMPLE];
    private int sampled;
    private boolean spoilt;
    private int reviewed;
    private long reviewedAt;
    private double seen;
    private double datedShare = 1;
    private double freshShare = 1;
    private long usualAge;
    private double vouchers;
    private double run;
    private long bunchEndsAt;

    Dates(Shortfall shortfall, long now) {
        this.shortfall = shortfall;
        this.reviewedAt = now;
        this.bunchEndsAt = now;
    }

    /** The part of the usual first attempts that is dated. */
    double datedShare() {
        return datedShare;
    }

    /** For how long the requests that a link has held can pass for new, counting those that they vouch for. */
    double blindSeconds() {
        return Began.FRESH_NANOS / 1e9 * Math.min(PARTS, 1 / freshShare);
    }

    /** How much older than usual it is. */
    long lateness(Arrival dated) {
        return dated.ageNanos() - usualAge;
    }

    /** A request has come late or again, or has to wait. */
    void contend(long now) {
        bunchEndsAt = now + Fleet.ALIVE_NANOS;
    }

    /** @param usual whether the traffic is as usual, and so may be learned from */
    Finding judge(Arrival first, boolean usual, long now) {
        long age = first.ageNanos();
        if (usual) {
            seen = Math.min(SAMPLE, seen + 1);
            datedShare += ((age == Arrival.UNDATED ? 0 : 1) - datedShare) / seen;
        }
        if (age == Arrival.UNDATED) {
            return Finding.NONE;
        }
        learn(age, usual, now);
        boolean fresh = isFresh(age);
        long ownAge = age - Math.min(0, usualAge);
        boolean isNew = fresh || vouchers >= 1 || (ownAge > 0 && shortfall.endedBefore(first.arrivedAt() - ownAge));
        // One that needs no voucher uses one up all the same, or a copy would pass in its place.
        vouchers += fresh ? Math.min(PARTS - 1, (1 + MARGIN) * (1 / freshShare - 1)) : isNew ? -1 : 0;
        vouchers = Math.max(-MOST_VOUCHERS, Math.min(MOST_VOUCHERS, vouchers));
        boolean late = !isNew && age > usualAge && shortfall.mayHaveKept(first.arrivedAt() - lateness(first));
        // Where too few are fresh to vouch for the others, those are no run either.
        run = Math.max(0, Math.min(RUN, run + (late ? 1 : 0) - MARGIN - Math.max(0, 1 - PARTS * freshShare)));
        if (late) {
            contend(now);
        }
        if (isNew) {
            return now - bunchEndsAt < 0 ? Finding.BUNCHED : Finding.NEW;
        }
        return run == RUN ? Finding.KEPT_BACK : Finding.NONE;
    }

    private boolean isFresh(long age) {
        return Math.abs(age - Math.min(0, usualAge)) <= Began.FRESH_NANOS
                || Math.abs(age - usualAge + Began.FRESH_NANOS / 2) <= Began.FRESH_NANOS;
    }

    private void learn(long age, boolean usual, long now) {
        spoilt |= !usual;
        if (sampled < SAMPLE) {
            ages[sampled++] = age;
        }
        if (sampled < SAMPLE / 10 || now - reviewedAt < Fleet.ALIVE_NANOS) {
            return;
        }
        Arrays.sort(ages, 0, sampled);
        long old = ages[sampled - sampled / PARTS];
        // Only if most requests come from the future is it this server's clock that is wrong.
        int ahead = 0;
        while (old >= 0 && ages[ahead] < -Began.FRESH_NANOS) {
            ahead++;
        }
        long young = ages[ahead + (sampled - ahead) / PARTS];
        long found = Math.max(young, Math.min(0, old));
        // Late copies are of many ages. A clock that has stepped makes most requests older by the same.
        boolean stepped = Math.abs(found - usualAge) > Fleet.ALIVE_NANOS && old - young < Began.FRESH_NANOS;
        usualAge = !spoilt || stepped ? found : usualAge;
        if (!spoilt) {
            long fresh = Arrays.stream(ages, 0, sampled).filter(this::isFresh).count();
            reviewed = Math.min(2 * SAMPLE, reviewed + sampled);
            freshShare += (fresh - freshShare * sampled) / reviewed;
        }
        sampled = 0;
        spoilt = false;
        reviewedAt = now;
    }
}
