package dev.tallowpay.overload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.WaitQueue.Offer;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WaitQueueTest {
    private static final long SECOND = 1_000_000_000L;
    private static final long CROWD = 0x7a11_5eed_0000_0001L;

    private record Waiter(long arrivedAt, Deadline deadline, Claim claim, int bytes) implements WaitQueue.Waiter {}

    private final Timeline time = new Timeline();
    private final SplittableRandom random = new SplittableRandom(1);
    private final ByteAllowance memory = new ByteAllowance(3_000_000);
    private final WaitQueue<Waiter> queue = new WaitQueue<>(time, memory);

    @Test
    void onlyAClosedPathStartsAQueue() {
        assertThat(offer(30, 1)).isEqualTo(Offer.FULL);
        queue.pathClosed();
        assertThat(offer(30, 1)).isEqualTo(Offer.WAITS);
    }

    @Test
    void aDeadlineMustCoverTheQueueAndWhileThePathIsClosedTenSecondsMore() {
        queue.pathClosed();
        offer(30, 1);
        time.runUntil(4);

        assertThat(offer(13.9, 1)).isEqualTo(Offer.CANNOT_WAIT);
        assertThat(offer(14.1, 1)).isEqualTo(Offer.WAITS);
        queue.pathOpen();
        assertThat(offer(4.9, 1)).isEqualTo(Offer.CANNOT_WAIT);
        assertThat(offer(5.1, 1)).isEqualTo(Offer.WAITS);
    }

    @Test
    void trialsComeFromTheBackAndLeaveTheOrderAlone() {
        queue.pathClosed();
        for (int bytes = 1; bytes <= 3; bytes++) {
            time.runUntil(bytes);
            offer(30, bytes);
        }
        Waiter trial = requireNonNull(queue.next());
        assertThat(trial).extracting(Waiter::bytes).isEqualTo(3);
        queue.putBack(trial);
        queue.pathOpen();
        queue.putBack(requireNonNull(queue.next()));

        assertThat(Stream.generate(queue::next).limit(3).map(Waiter::bytes)).containsExactly(1, 2, 3);
    }

    @Test
    void queuesShareTheirMemoryAndACrowdLeavesAThirdOfIt() {
        queue.pathClosed();
        var crowd = new Waiter(0, new Deadline(30 * SECOND), new Claim(0, CROWD, 1), 100_000);
        assertThat(Stream.generate(() -> queue.offer(crowd, 0)).limit(50).filter(Offer.WAITS::equals))
                .hasSize(20);
        assertThat(Stream.generate(() -> offer(30, 100_000)).limit(50).filter(Offer.WAITS::equals))
                .hasSize(10);

        var other = new WaitQueue<Waiter>(time, memory);
        other.pathClosed();
        assertThat(other.offer(crowd, 0)).isEqualTo(Offer.FULL);
        assertThat(queue.removeIf(crowd::equals)).hasSize(20);
        assertThat(other.offer(crowd, 0)).isEqualTo(Offer.WAITS);
    }

    private Offer offer(double deadlineS, int bytes) {
        var deadline = new Deadline(time.nanos() + (long) (deadlineS * SECOND));
        return queue.offer(
                new Waiter(time.nanos(), deadline, new Claim(random.nextLong(), random.nextLong(), 1), bytes), 0);
    }
}
