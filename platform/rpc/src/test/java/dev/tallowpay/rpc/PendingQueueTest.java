package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.ByteAllowance;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.RetryBudget;
import dev.tallowpay.rpc.sim.VirtualLoop;
import dev.tallowpay.rpc.sim.VirtualTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PendingQueueTest {
    private static final long MS = 1_000_000;
    private static final Deadline LATER = new Deadline(2_000 * MS);

    private final VirtualTime time = new VirtualTime();
    private final VirtualLoop loop = new VirtualLoop(time);
    private final List<Integer> started = new ArrayList<>();
    private final ByteAllowance room = new ByteAllowance(8_192 * PendingQueue.BYTES_BESIDE_BODY);
    private final PendingQueue queue = new PendingQueue(loop, room);

    @Test
    void callsThatAreAllEquallyLateAreNoBunch() {
        assertThat(IntStream.range(0, 3_000)).noneMatch(ms -> queue.isBunched((400 + ms % 50) * MS, ms * MS));
    }

    @Test
    void aLinkThatGetsQuickerDeliversABunch() {
        assertThat(queue.isBunched(-10 * MS, 0)).isFalse();
        assertThat(queue.isBunched(-20 * MS, 0)).isTrue();
    }

    @Test
    void ofALongBacklogOnlyTheEndsGoStraightOn() {
        assertThat(IntStream.range(0, 1_000).filter(ms -> queue.isBunched((1_000 - ms) * MS, 0)))
                .containsExactlyElementsOf(IntStream.range(151, 850).boxed().toList());
    }

    @Test
    void callsLeaveInOrderAndWithinTheShareForRetries() {
        IntStream.range(0, 500).forEach(call -> queue.hold(LATER, 0, () -> started.add(call)));

        IntStream.range(0, 1_001).forEach(_ -> queue.onFirstAttempt(RetryBudget.MAX_SHARE));

        assertThat(started).hasSize(150).isSorted();
        assertThat(queue.occupied()).isTrue();
    }

    @Test
    void callsTakeThePlaceOfFirstAttemptsThatStayAway() {
        arriveFor(5_000, 1);
        IntStream.range(0, 5_000).forEach(call -> queue.hold(new Deadline(Long.MAX_VALUE), 0, () -> started.add(call)));
        arriveFor(400, 0);

        assertThat(started).hasSizeBetween(300, 400).isSorted();
    }

    @Test
    void whileFirstAttemptsKeepComingOnlyTheShareForRetriesIsUsed() {
        arriveFor(5_000, 5);
        IntStream.range(0, 5_000).forEach(call -> queue.hold(new Deadline(Long.MAX_VALUE), 0, () -> started.add(call)));
        arriveFor(1_000, 5);

        assertThat(started).hasSizeBetween(700, 850);
    }

    @Test
    void lightTrafficThatComesByChanceEarnsNoMoreThanItsShare() {
        var random = new SplittableRandom(1);
        int firstAttempts = 0;
        for (int tick = 0; tick < 5_000; tick++) {
            if (tick == 1_000) {
                IntStream.range(0, 5_000)
                        .forEach(call -> queue.hold(new Deadline(Long.MAX_VALUE), 0, () -> started.add(call)));
                firstAttempts = 0;
            }
            int arriving = (int) random.doubles(100).filter(draw -> draw < 0.02).count();
            firstAttempts += arriving;
            IntStream.range(0, arriving).forEach(_ -> queue.onFirstAttempt(RetryBudget.MAX_SHARE));
            arriveFor(20, 0);
        }

        assertThat((double) started.size() / firstAttempts).isBetween(0.14, 0.18);
    }

    private void arriveFor(int millis, int perMilli) {
        for (int ms = 1; ms <= millis; ms++) {
            IntStream.range(0, perMilli).forEach(_ -> queue.onFirstAttempt(RetryBudget.MAX_SHARE));
            time.pass(Duration.ofMillis(1));
        }
    }

    @Test
    void quietTimesEarnNoCredit() {
        IntStream.range(0, 1_000).forEach(_ -> queue.onFirstAttempt(RetryBudget.MAX_SHARE));
        queue.hold(LATER, 0, () -> started.add(1));

        queue.onFirstAttempt(RetryBudget.MAX_SHARE);

        assertThat(started).isEmpty();
    }

    @Test
    void itIsBoundedAndEmptiesWithoutFirstAttempts() {
        long held = IntStream.range(0, 10_000)
                .filter(call -> queue.hold(LATER, 0, () -> started.add(call)))
                .count();
        time.runUntil(time::idle);

        assertThat(held).isEqualTo(8_192).isEqualTo(started.size());
        assertThat(queue.occupied()).isFalse();
    }

    @Test
    void thePendingQueuesOfANodeShareItsRoomByTheSizeOfTheirCalls() {
        var other = new PendingQueue(loop, room);
        int mebibyte = 1 << 20;

        assertThat(IntStream.range(0, 9).filter(_ -> other.hold(LATER, mebibyte, () -> {})))
                .hasSize(3);
        assertThat(queue.hold(LATER, mebibyte, () -> {})).isFalse();
        assertThat(queue.hold(LATER, 100, () -> {})).isTrue();

        IntStream.range(0, 7).forEach(_ -> other.onFirstAttempt(RetryBudget.MAX_SHARE));
        assertThat(queue.hold(LATER, mebibyte, () -> {})).isTrue();
    }

    @Test
    void callsThatHaveExpiredLeaveAtOnceAndGiveTheRoomBackToRetries() {
        IntStream.range(0, 5_000).forEach(call -> queue.hold(LATER, 0, () -> started.add(call)));
        loop.freeze();
        time.runUntil(LATER.nanos());

        loop.thaw();

        assertThat(started).hasSize(5_000);
        assertThat(queue.occupied()).isFalse();
    }
}
