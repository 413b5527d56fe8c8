import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Offers 128-byte commands in whichever process leads. It prints "first" at a leader's first commit, and for each
 * line on standard input the commands, p50 and p99 (microseconds from the planned start) since the line before.
 */
final class Load {
    static final int COMMAND_BYTES = 128;

    private static final long STEP_NANOS = 1_000_000;
    private static final int MAX_OUTSTANDING = 8_192;

    interface Engine {
        /** Called every millisecond while leading, with the planned starts of the commands that are due. */
        void offer(List<Long> plannedNanos);
    }

    private final Recorder latencies = new Recorder(3);
    private final AtomicInteger outstanding = new AtomicInteger();
    private volatile boolean leading;
    private volatile boolean announced;
    private volatile Thread generator;

    void setLeading(boolean now) {
        announced = false;
        leading = now;
        LockSupport.unpark(generator);
    }

    void finished(long plannedNanos, boolean committed) {
        outstanding.decrementAndGet();
        if (committed) {
            latencies.recordValue((System.nanoTime() - plannedNanos) / 1_000);
            if (!announced) {
                announced = true;
                System.out.println("first");
            }
        }
    }

    /** A rate of 0 keeps the most commands outstanding. */
    void run(Engine engine, int perSecond) throws IOException {
        generator = Thread.ofPlatform().daemon().start(() -> generate(engine, perSecond));
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        while (in.readLine() != null) {
            Histogram interval = latencies.getIntervalHistogram();
            System.out.printf(
                    "mark %d %d %d%n",
                    interval.getTotalCount(), interval.getValueAtPercentile(50), interval.getValueAtPercentile(99));
        }
        Runtime.getRuntime().halt(0);
    }

    private void generate(Engine engine, int perSecond) {
        long next = System.nanoTime();
        while (true) {
            LockSupport.parkNanos(leading ? STEP_NANOS : 1_000 * STEP_NANOS);
            long now = System.nanoTime();
            if (!leading || now - next > 500 * STEP_NANOS) {
                next = now;
            }
            if (leading) {
                List<Long> due = new ArrayList<>();
                for (int room = MAX_OUTSTANDING - outstanding.get(); room > 0 && next <= now; room--) {
                    due.add(perSecond == 0 ? now : next);
                    next += perSecond == 0 ? 0 : 1_000_000_000L / perSecond;
                }
                outstanding.addAndGet(due.size());
                engine.offer(due);
            }
        }
    }
}
