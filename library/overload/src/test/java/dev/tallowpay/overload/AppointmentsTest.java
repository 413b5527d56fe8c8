package dev.tallowpay.overload;

import static dev.tallowpay.overload.AppointmentBook.Precision.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.DoublePredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The budget, the book and the device's plan together, in front of a service that refuses everything while it is down. */
class AppointmentsTest {
    private final Timeline time = new Timeline();
    private final SplittableRandom random = new SplittableRandom(7);
    private final RetryBudget budget = new RetryBudget(time);
    private final ReturnAccount account = new ReturnAccount(time, 1);
    private final List<Double> firsts = new ArrayList<>();
    private final List<Double> retries = new ArrayList<>();
    private DoublePredicate down = t -> false;
    private int hit;
    private int finished;

    @ParameterizedTest
    @CsvSource({"4,30,0.99", "10,30,0.45", "10,90,0.99"})
    void nearlyEverybodyWhoCanWaitFinishesWithinTheBound(double stall, double patience, double share) {
        down = t -> t >= 20 && t < 20 + stall;
        run(5000, patience, 130);
        assertThat((double) finished / hit).isGreaterThanOrEqualTo(share);
        assertThat(worstRatio()).isLessThanOrEqualTo(1.2);
    }

    @Test
    void theFifthFaultIsHandledLikeTheFirst() {
        down = t -> t >= 20 && t < 220 && (t - 20) % 40 < 4;
        run(2000, 30, 250);
        assertThat((double) finished / hit).isGreaterThanOrEqualTo(0.99);
        assertThat(worstRatio()).isLessThanOrEqualTo(1.2);
    }

    @ParameterizedTest
    @CsvSource({"1,4000", "10,600", "1000,100"})
    void aTotalOutageRespectsTheBoundAtAnyRate(double rate, double seconds) {
        down = t -> t >= 20;
        run(rate, 30, seconds);
        assertThat(retries).isNotEmpty();
        assertThat(worstRatio()).isLessThanOrEqualTo(1.2);
    }

    @ParameterizedTest
    @CsvSource({"1", "10", "1000"})
    void anIsolatedFailureIsRetriedAtAnyRate(double rate) {
        down = t -> t >= 20 && hit == 0;
        run(rate, 30, 60);
        assertThat(finished).isEqualTo(1);
    }

    @Test
    void aThousandFailingTogetherReturnWithinTheBound() {
        time.after(20, () -> {
            for (int i = 0; i < 1000; i++) {
                refuse(time.seconds() + 30);
            }
        });
        run(2000, 30, 60);
        assertThat(finished).isEqualTo(1000);
        assertThat(worstRatio()).isLessThanOrEqualTo(1.2);
    }

    @Test
    void aCallerWhoCannotWaitIsToldAtOnceAndLeavesTheSlot() {
        var book = new AppointmentBook(time, random);
        assertThat(book.book(0.1, 60_000_000_000L)).isPresent();
        long backlog = book.backlogNanos();
        assertThat(book.book(0.1, 1_000_000_000L)).isEmpty();
        assertThat(book.backlogNanos()).isEqualTo(backlog);
    }

    @Test
    void unbookedReturnsShutTheBookOfABusyEdgeButNotOfAQuietOne() {
        for (int i = 0; i < 10; i++) {
            account.firstAttempt(1);
            account.unbookedReturn();
        }
        assertThat(account.book(7, 0, RetryBudget.MAX_SHARE, false, 30_000_000_000L, MILLISECONDS))
                .isEmpty();
        time.runUntil(0.2);
        assertThat(account.book(7, 0, RetryBudget.MAX_SHARE, true, 30_000_000_000L, MILLISECONDS))
                .isPresent();
    }

    @Test
    void walkInsGetOnlyWhatTheBookedLeave() {
        int[] walkIns = {0};
        down = t -> t >= 20 && t < 24;
        time.arrivals(
                t -> 20_000,
                random,
                () -> walkIns[0] += budget.admitWalkIn() && time.seconds() >= 25 && time.seconds() < 45 ? 1 : 0);
        run(2000, 30, 60);
        assertThat((double) finished / hit).isGreaterThanOrEqualTo(0.99);
        assertThat(walkIns[0]).isLessThan((int) (0.02 * 2000 * 20));
    }

    private void run(double rate, double patience, double seconds) {
        time.arrivals(t -> rate, random, () -> {
            firsts.add(time.seconds());
            budget.fund(RetryBudget.MAX_SHARE);
            account.firstAttempt(1);
            if (down.test(time.seconds())) {
                account.leftUnanswered();
                hit++;
                refuse(time.seconds() + patience);
            }
        });
        time.runUntil(seconds);
    }

    private void refuse(double givesUpAt) {
        long patience = (long) ((givesUpAt - time.seconds()) * 1e9);
        OptionalLong wait = account.book(7, 0, RetryBudget.MAX_SHARE, false, patience, MILLISECONDS);
        wait.ifPresent(nanos -> time.after(nanos / 1e9, () -> {
            retries.add(time.seconds());
            if (budget.admitBooked() && !down.test(time.seconds())) {
                finished++;
            } else {
                refuse(givesUpAt);
            }
        }));
    }

    /** Over windows of a second, widened to hold 1,000 first attempts. */
    private double worstRatio() {
        double worst = 0;
        for (double from = 0; ; from += 0.1) {
            int first = before(firsts, from);
            int last = Math.max(first + 1000, before(firsts, from + 1));
            if (last >= firsts.size()) {
                return worst;
            }
            worst = Math.max(
                    worst, 1 + (double) (before(retries, firsts.get(last)) - before(retries, from)) / (last - first));
        }
    }

    private static int before(List<Double> times, double instant) {
        int at = Collections.binarySearch(times, instant);
        return at < 0 ? -at - 1 : at;
    }
}
