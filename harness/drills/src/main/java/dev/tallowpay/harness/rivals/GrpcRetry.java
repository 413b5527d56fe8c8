package dev.tallowpay.harness.rivals;

import dev.tallowpay.harness.load.RetryRule;
import java.time.Duration;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * gRPC's retry rules (proposal A6): doubling backoff with 20% jitter, under a throttle of ten tokens for
 * each device. A failure costs a token, a success earns a tenth, and at five or fewer there are no retries.
 */
final class GrpcRetry implements RetryRule {
    private static final byte FULL_TENTHS = 100;
    private static final int FAILURE_TENTHS = 10;

    private final byte[] tenths;
    private final int tries;
    private final long firstWaitNanos;
    private final long longestWaitNanos;

    GrpcRetry(int devices, int tries, Duration firstWait, Duration longestWait) {
        tenths = new byte[devices];
        Arrays.fill(tenths, FULL_TENTHS);
        this.tries = tries;
        firstWaitNanos = firstWait.toNanos();
        longestWaitNanos = longestWait.toNanos();
    }

    @Override
    public long afterFailure(
            int device, int attempts, int status, long hintNanos, long patienceLeftNanos, RandomGenerator random) {
        tenths[device] = (byte) Math.max(0, tenths[device] - FAILURE_TENTHS);
        if (attempts >= tries || tenths[device] <= FULL_TENTHS / 2) {
            return GIVE_UP;
        }
        return (long) (Math.min(longestWaitNanos, firstWaitNanos << (attempts - 1)) * random.nextDouble(0.8, 1.2));
    }

    @Override
    public void afterAnswer(int device) {
        tenths[device] = (byte) Math.min(FULL_TENTHS, tenths[device] + 1);
    }
}
