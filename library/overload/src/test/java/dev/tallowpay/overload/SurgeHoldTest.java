package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;

class SurgeHoldTest {
    private final Timeline time = new Timeline();
    private final SurgeHold hold = new SurgeHold(time);
    private final int[] passed = new int[60];
    private int held;

    @Test
    void honestGrowthPassesAtOnce() {
        run(t -> t < 10 ? 1000 : 4000, () -> arrive(time.nanos()));
        assertThat(held).isZero();
    }

    @Test
    void afterAGapTrafficIsHeldAtItsOldRateForAsLongAsTheGap() {
        run(t -> t < 10 ? 1000 : 4000, () -> arriveUnlessWithin(9.99, 13.99));
        assertThat(passed[14]).isBetween(950, 1100);
        assertThat(passed[17]).isBetween(950, 1100);
        assertThat(passed[19]).isGreaterThan(3800);
    }

    @Test
    void afterAGapTrafficIsHeldNearItsOldRateUntilTheShortfallIsMadeUp() {
        run(t -> t < 10 ? 1000 : 2000, () -> arriveUnlessWithin(9.99, 13.99));
        assertThat(passed[14]).isBetween(950, 1100);
        assertThat(passed[17]).isBetween(950, 1100);
        assertThat(passed[19]).isGreaterThan(1900);
    }

    @Test
    void growthAfterASilenceLosesLittleMoreThanTheSilenceLeftMissing() {
        run(t -> t < 12 ? 1000 : 4000, () -> arriveUnlessWithin(10, 10.3));
        assertThat(held).isBetween(150, 400);
    }

    @Test
    void ourOwnPauseIsNoSilence() {
        run(t -> 1000, () -> {
            if (within(10, 10.3)) {
                time.after(10.3 - time.seconds(), () -> arrive(10_000_000_000L));
            } else {
                arrive(time.nanos());
            }
        });
        assertThat(held).isZero();
    }

    @Test
    void aPauseOfTheCallersThatIsMadeUpAtOnceLeavesNoHold() {
        run(
                t -> t < 12 ? 10_000 : 20_000,
                () -> time.after(within(10, 10.3) ? 10.3 - time.seconds() : 0, () -> arrive(time.nanos())));
        assertThat(passed[12]).isGreaterThan(19_500);
    }

    @Test
    void trafficThatAlwaysComesInBatchesIsNeverHeld() {
        run(t -> 1000, () -> time.after(Math.ceil(time.seconds()) - time.seconds(), () -> arrive(time.nanos())));
        assertThat(held).isZero();
    }

    @Test
    void aHiccupOfTheCallersCostsFewOfThemTheirTurn() {
        run(t -> 20_000, () -> arriveAfterAnyHiccup(10, 10.2));
        assertThat(held).isLessThan(1400);
    }

    @Test
    void aHiccupDuringAClimbHoldsLittleMoreThanItsOwnBunch() {
        run(t -> 2000 * Math.min(t + 1, 12), () -> arriveAfterAnyHiccup(11, 11.2));
        assertThat(held).isLessThan((int) (0.3 * 24_000));
    }

    @Test
    void aClimbAfterAPauseIsNotHeldAtTheRateOfTheWorkBefore() {
        run(t -> t < 4 ? 2000 : 300 * Math.min(Math.max(t - 5, 1), 10), () -> arriveUnlessWithin(4, 6));
        assertThat(passed[16]).isGreaterThan(2850);
    }

    @Test
    void aSilenceIsNotHeldAtTheRateOfWorkThatEndedLongAgo() {
        run(t -> t < 4 ? 4000 : t < 21 ? 1000 : 2000, () -> {
            if (!within(4, 5)) {
                arriveUnlessWithin(19, 21);
            }
        });
        assertThat(passed[21]).isLessThan(1150);
    }

    @Test
    void aSlowLinkThatWorksOffItsBacklogIsNoGrowth() {
        run(
                t -> t < 10 ? 10_000 : t < 14 ? 5000 : t < 19 ? 11_000 : t < 19.1 ? 100_000 : 10_000,
                () -> arriveUnlessWithin(10, 10.2));
        assertThat(passed[19]).isLessThan(12_000);
    }

    @Test
    void aPauseOfFewCallersIsNoSilence() {
        run(t -> t < 10 ? 1000 : 4000, () -> {
            if (!within(9.99, 12)) {
                arriveFrom(1 + (long) (time.seconds() * 1000) % 8, 0);
            }
        });

        assertThat(held).isZero();
    }

    @Test
    void aPauseOfCallersWhoCanBeReachedIsNoSilence() {
        time.after(11.7, () -> hold.linkAlive(time.nanos()));
        run(t -> t < 10 ? 1000 : 4000, () -> arriveUnlessWithin(9.99, 12));

        assertThat(held).isZero();
    }

    @Test
    void aCutThatFollowsAPauseIsASilence() {
        time.after(10.5, () -> hold.linkAlive(time.nanos()));
        run(t -> t < 10 ? 1000 : 4000, () -> arriveUnlessWithin(9.99, 12));

        assertThat(passed[12]).isBetween(950, 1100);
    }

    @Test
    void aKindOfRequestThatWasNotBeingSentIsNotHeld() {
        run(t -> t < 10 ? 1000 : 4000, () -> {
            if (!within(9.99, 12)) {
                arriveFrom(0, time.seconds() < 10 ? 0 : 1);
            }
        });

        assertThat(held).isZero();
    }

    @Test
    void aKindThatWasNotHeldIsLaterHeldAtItsOwnRate() {
        run(t -> t < 5 ? 500 : t < 19 ? 4000 : 8000, () -> {
            if (!within(4, 5) && !within(15, 19)) {
                arriveFrom(0, time.seconds() < 5 ? 0 : 1);
            }
        });

        assertThat(passed[20]).isBetween(4000, 4800);
    }

    private void arriveFrom(long caller, int kind) {
        boolean watched = hold.arrived(time.nanos(), false, caller, kind);
        count(!watched || hold.admits(SurgeHold.Rank.UNMARKED_FIRST));
    }

    private void arriveAfterAnyHiccup(double from, double to) {
        time.after(within(from, to) ? to - time.seconds() : 0, () -> arrive(time.nanos()));
    }

    private boolean within(double from, double to) {
        return time.seconds() >= from && time.seconds() < to;
    }

    private void arriveUnlessWithin(double from, double to) {
        if (!within(from, to)) {
            arrive(time.nanos());
        }
    }

    private void arrive(long arrivedAt) {
        hold.arrived(arrivedAt, false, 0, 0);
        count(hold.admits(SurgeHold.Rank.MARKED_FIRST));
    }

    private void count(boolean admitted) {
        if (admitted) {
            passed[(int) time.seconds()]++;
        } else {
            held++;
        }
    }

    private void run(DoubleUnaryOperator rate, Runnable arrival) {
        time.arrivals(rate, new SplittableRandom(5), arrival);
        time.runUntil(25);
    }
}
