package dev.tallowpay.harness.load;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;

/** Stands in for a card processor. It takes 100 to 400 ms, and declines one card in ten. */
public record CardProcessor(List<Hang> hangs) {
    public static final CardProcessor HEALTHY = new CardProcessor(List.of());

    private static final long FASTEST_NANOS = 100_000_000;
    private static final long SLOWEST_NANOS = 400_000_000;
    private static final int DECLINED_ONE_IN = 10;

    /** It answers nothing for so long, and then its whole backlog at once. */
    public record Hang(Duration at, Duration lasting) {}

    /** When it approves a card that it is asked about now; empty if it declines. Times are since the run's start. */
    OptionalLong approval(long nowNanos, RandomGenerator random) {
        long at = nowNanos + random.nextLong(FASTEST_NANOS, SLOWEST_NANOS);
        for (Hang hang : hangs) {
            if (at >= hang.at.toNanos()) {
                at = Math.max(at, hang.at.plus(hang.lasting).toNanos());
            }
        }
        return random.nextInt(DECLINED_ONE_IN) == 0 ? OptionalLong.empty() : OptionalLong.of(at);
    }
}
