package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pacer in front of a link that may hold calls up, with more retries on offer than it can ever release. */
class PacerTest {
    private static final int SECONDS = 20;
    private static final int STEPS_PER_S = 100;
    private static final double LATENCY = 0.01;

    private final Timeline time = new Timeline();
    private final Pacer pacer = new Pacer(time, 1);
    private final int[] firsts = new int[2 * SECONDS * STEPS_PER_S];
    private final int[] landed = new int[firsts.length];
    private int inFlight;
    private int released;
    private DoubleUnaryOperator answersAt = t -> t;

    /** All tries of a property share one instance, so each makes its own. */
    @Property(seed = "13", tries = 60)
    void noWindowBehindItPassesTheBoundOnASoundLink(@ForAll long seed) {
        assertThat(new PacerTest().worstWindow(seed, 0)).isLessThanOrEqualTo(1.2);
    }

    /** Expected to fail: see journal/bugs/load-K19-simulated-amplification.md. It passes for as long as the bug shows. */
    @Test
    void holdsOfUpTo170MillisecondsStillPassTheBound() {
        double worst = LongStream.range(0, 60)
                .mapToDouble(seed -> new PacerTest().worstWindow(seed, 0.17))
                .max()
                .orElseThrow();

        assertThat(worst)
                .as("this known issue seems cured: give the property above these holds")
                .isGreaterThan(1.2);
        assertThat(worst).as("it has grown").isLessThan(1.215);
    }

    /** The rate jumps at random, retries come in any mix, and the link holds calls for up to so many seconds at a time. */
    private double worstWindow(long seed, double longestHold) {
        var random = new SplittableRandom(seed);
        double base = random.nextDouble(4000, 12_000);
        double[] rates = random.doubles(SECONDS + 1, 1, 1.5).map(x -> x * base).toArray();
        double[] holds = random.doubles(SECONDS + 1, -0.1, longestHold).toArray();
        double[] holdsFrom = random.doubles(SECONDS + 1, 0, 0.8).toArray();
        DoubleUnaryOperator landsAt = t -> {
            int second = (int) t;
            double from = second + holdsFrom[second];
            return second >= 3 && t >= from ? Math.max(t, from + holds[second]) : t;
        };
        run(t -> rates[(int) t], landsAt, random.nextDouble(), random);

        assertThat(released).isPositive();
        return IntStream.range(0, (SECONDS - 1) * STEPS_PER_S)
                .mapToDouble(from -> (double) inSecond(landed, from) / inSecond(firsts, from))
                .max()
                .orElseThrow();
    }

    @Test
    void whileNothingIsOverdueTheSpareIsUsed() {
        run(t -> 5000, t -> t, 1, new SplittableRandom(1));

        assertThat(released / (5000.0 * SECONDS)).isBetween(0.167, 0.18);
    }

    @Test
    void hiccupsOfTheLastTierTakeLittleFromTheSpare() {
        answersAt = t -> t < 3 ? t : Math.max(t, Math.floor(t) + 0.08);
        run(t -> 5000, t -> t, 1, new SplittableRandom(1));

        assertThat(released / (5000.0 * SECONDS)).isBetween(0.167, 0.18);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.05, 0.1, 0.15})
    void eachRequestThatWaitedUnreadThroughAHiccupDisplacesOneRetryAndOnlyForASecond(double hiccup) {
        int[] retries = new int[firsts.length];
        var random = new SplittableRandom(1);
        time.arrivals(t -> 5000, random, () -> {
            double due = time.seconds();
            firsts[step(due)]++;
            time.after(due >= 10 ? Math.max(0, 10 + hiccup - due) : 0, () -> {
                pacer.earn(RetryBudget.MAX_SHARE, (long) ((time.seconds() - due) * 1e9), inFlight);
                send(t -> t);
            });
        });
        time.arrivals(t -> 5000, random, () -> {
            boolean paused = time.seconds() >= 10 && time.seconds() < 10 + hiccup;
            if (!paused && pacer.releasesBooked()) {
                retries[step(time.seconds())]++;
                send(t -> t);
            }
        });
        time.runUntil(SECONDS);

        int after = step(10 + hiccup);
        assertThat(inSecond(landed, after)).isLessThanOrEqualTo((int) (1.2 * inSecond(firsts, after)));
        assertThat(inSecond(retries, after + 120) / 5000.0).isBetween(0.167, 0.185);
    }

    @Test
    void aSteadyWaitToBeReadTakesItsLengthFromTheSpareAndNoMore() {
        time.arrivals(t -> 5000, new SplittableRandom(1), () -> {
            pacer.earn(RetryBudget.MAX_SHARE, 60_000_000, inFlight);
            send(t -> t);
            if (pacer.releasesBooked()) {
                released++;
                send(t -> t);
            }
        });
        time.runUntil(SECONDS);

        assertThat(released / (5000.0 * SECONDS)).isBetween(0.175 - 0.06, 0.175 - 0.05);
    }

    /** Expected to fail: see journal/bugs/pacer-steady-wait-cuts-spare.md. It passes for as long as the bug shows. */
    @Test
    void aSteadyWaitToBeReadStillTurnsBookedRetriesAway() {
        assertThat(new PacerTest().partOfFullBookReleased(0)).isGreaterThan(0.99);
        assertThat(new PacerTest().partOfFullBookReleased(60_000_000)).isBetween(0.65, 0.75);
    }

    /** The refusal of one that was held up would be a slow one. */
    @Test
    void retriesThatWereHeldUpPassAndFreshOnesMakeTheRoom() {
        Booked booked = fullBook(PacerTest::waitInHiccup);

        assertThat(booked.refused(0, 10.1)).isZero();
        assertThat(booked.refused(10.1, SECONDS)).as("for 600 late calls").isBetween(1, 510);
        assertThat(booked.refused(11.21, SECONDS)).as("after the window").isZero();
    }

    /** Expected to fail: see journal/bugs/load-K19-simulated-amplification.md. It passes for as long as the bug shows. */
    @Test
    void aHiccupThatHoldsUpAFullBookStillPassesTheBound() {
        fullBook(PacerTest::waitInHiccup);

        assertThat(IntStream.range(0, (SECONDS - 1) * STEPS_PER_S)
                        .mapToDouble(from -> inSecond(landed, from) / 6000.0)
                        .max()
                        .orElseThrow())
                .as("this known issue seems cured: expect at most 1.2")
                .isGreaterThan(1.2)
                .as("it has grown")
                .isLessThan(1.225);
    }

    /** Expected to fail: see journal/bugs/pacer-steady-wait-cuts-spare.md. It passes for as long as the bug shows. */
    @Test
    void aQueueThatStandsForAWhileStillDisplacesOverASixthOfASecondsRetries() {
        Booked booked = fullBook(t -> t >= 10 && t < 10.8 ? 0.041 : 0);

        assertThat(booked.refused(10.8, 11.8))
                .as("this known issue seems cured: expect 140 to 160")
                .isGreaterThan(160)
                .as("it has grown")
                .isLessThan(190);
    }

    private static double waitInHiccup(double due) {
        return due >= 10 && due < 10.1 ? 10.1 - due : 0;
    }

    /** The booked retries that were refused, by the step of their slots. */
    private record Booked(int[] steps) {
        int refused(double from, double to) {
            return Arrays.stream(steps, step(from), step(to)).sum();
        }
    }

    /** An even 6,000 first attempts a second, and a booked retry with every sixth. All wait to be read. */
    private Booked fullBook(DoubleUnaryOperator waits) {
        var booked = new Booked(new int[firsts.length]);
        for (int i = 0; i < 6000 * SECONDS; i++) {
            double due = i / 6000.0;
            double wait = waits.applyAsDouble(due);
            boolean withRetry = i % 6 == 0;
            time.after(Math.round((due + wait) * 1e6) / 1e6, () -> {
                pacer.earn(RetryBudget.MAX_SHARE, (long) (wait * 1e9), inFlight);
                send(t -> t);
                if (withRetry && pacer.releasesBooked()) {
                    send(t -> t);
                } else if (withRetry) {
                    booked.steps()[step(due)]++;
                }
            });
        }
        time.runUntil(SECONDS);
        return booked;
    }

    private double partOfFullBookReleased(long waitedNanos) {
        int slots = (int) (5000 * SECONDS * RetryBudget.MAX_SHARE);
        time.arrivals(t -> 5000, new SplittableRandom(1), () -> {
            pacer.earn(RetryBudget.MAX_SHARE, waitedNanos, inFlight);
            send(t -> t);
        });
        for (int slot = 0; slot < slots; slot++) {
            time.after((double) slot * SECONDS / slots, () -> {
                if (pacer.releasesBooked()) {
                    released++;
                    send(t -> t);
                }
            });
        }
        time.runUntil(SECONDS);
        return (double) released / slots;
    }

    @Test
    void aCallerWhoSendsInBatchesEarnsItsSpare() {
        for (int batch = 0; batch < 5 * SECONDS; batch++) {
            for (int i = 0; i < 400; i++) {
                boolean retry = i % 4 == 0;
                time.after(batch * 0.2 + i * 20e-6, () -> sendOne(retry));
            }
        }
        time.runUntil(SECONDS);

        assertThat(released / (1500.0 * SECONDS)).isBetween(0.14, 0.18);
    }

    private void sendOne(boolean retry) {
        if (!retry) {
            pacer.earn(RetryBudget.MAX_SHARE, 0, inFlight);
        } else if (pacer.releasesSpare()) {
            released++;
        } else {
            return;
        }
        send(t -> t + 0.002);
    }

    @Test
    void aLinkThatStaysSlowBecomesTheUsualOne() {
        time.after(4, () -> released = 0);
        time.after(17, () -> {
            assertThat(released).isZero();
        });
        run(t -> 5000, t -> t < 3 ? t : t + 0.4, 0, new SplittableRandom(1));

        assertThat(released).isPositive();
    }

    private void run(
            DoubleUnaryOperator perSecond, DoubleUnaryOperator landsAt, double booked, SplittableRandom random) {
        time.arrivals(perSecond, random, () -> {
            firsts[step(time.seconds())]++;
            pacer.earn(RetryBudget.MAX_SHARE, 0, inFlight);
            send(landsAt);
        });
        time.arrivals(perSecond, random, () -> {
            if (random.nextDouble() < booked ? pacer.releasesBooked() : pacer.releasesSpare()) {
                released++;
                send(landsAt);
            }
        });
        time.runUntil(SECONDS);
    }

    private void send(DoubleUnaryOperator landsAt) {
        double lands = landsAt.applyAsDouble(time.seconds());
        double latency = answersAt.applyAsDouble(lands + LATENCY) - time.seconds();
        long sentAt = time.nanos();
        long landedAt = sentAt + (long) ((lands - time.seconds()) * 1e9);
        landed[step(lands)]++;
        inFlight++;
        time.after(latency, () -> {
            inFlight--;
            pacer.landed(sentAt, sentAt, landedAt);
            pacer.answered((long) (latency * 1e9));
        });
    }

    private static int step(double seconds) {
        return (int) (seconds * STEPS_PER_S);
    }

    private static int inSecond(int[] steps, int from) {
        return Arrays.stream(steps, from, from + STEPS_PER_S).sum();
    }
}
