package dev.tallowpay.gateway.callers;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the latest of one loop's requests: all while they are few, and one in 32 at the least. The rest cost a decrement. */
public final class Sampler {
    static final int KEPT = 4096;

    private static final int WIDEST_GAP = 63;
    private static final long USUAL_GAP_NANOS = 2_500_000;

    /** A request that stands for so many. */
    public static final class Sample {
        final String subject;
        final int shard;
        final int weight;
        final long startedAt;
        long tookNanos;

        /** 0 until it has been answered. */
        volatile int status;

        private Sample(String subject, int shard, int weight, long startedAt) {
            this.subject = subject;
            this.shard = shard;
            this.weight = weight;
            this.startedAt = startedAt;
        }

        public void answered(int status, long tookNanos) {
            this.tookNanos = tookNanos;
            this.status = status;
        }
    }

    private final RandomGenerator random;
    private final AtomicReferenceArray<Sample> latest = new AtomicReferenceArray<>(KEPT);
    private int next;
    private int widest = 1;
    private int gap = 1;
    private int left = 1;
    private long lastAt;

    Sampler(RandomGenerator random) {
        this.random = random;
    }

    /** Null for a request that is passed over. */
    public @Nullable Sample offer(String subject, int shard, long now) {
        return --left > 0 ? null : take(subject, shard, now);
    }

    private Sample take(String subject, int shard, long now) {
        Sample sample = new Sample(subject, shard, gap, now);
        latest.setRelease(next, sample);
        next = (next + 1) % KEPT;
        widest = Math.clamp(now - lastAt < USUAL_GAP_NANOS ? widest + 1 : widest - 1, 1, WIDEST_GAP);
        lastAt = now;
        // A fixed gap could fall in step with a caller's own pattern.
        gap = 1 + random.nextInt(widest);
        left = gap;
        return sample;
    }

    /** For any thread. */
    Stream<Sample> samples() {
        return IntStream.range(0, KEPT).mapToObj(latest::get).filter(Objects::nonNull);
    }
}
