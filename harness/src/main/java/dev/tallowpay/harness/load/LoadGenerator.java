package dev.tallowpay.harness.load;

import dev.tallowpay.harness.history.Part;
import dev.tallowpay.policies.record.HarnessClock;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Plays one machine's share of a workload against a cluster and records all that happens.
 *
 * <p>Call {@link #preload}, then any number of {@link #trial}s, then {@link #run}, then {@link #audit}.
 * Each blocks until it is done.
 */
public final class LoadGenerator implements AutoCloseable {
    /**
     * What a generator needs besides its workload.
     *
     * @param clock the one that this machine's nodes were given
     * @param part where the history goes, and which share of the workload is this machine's
     * @param parts how many machines share the workload
     * @param comparison replaces our client's retry logic; null for the product
     * @param notes told, in a few words, of each slow step
     */
    public record Settings(
            Part part, int parts, HarnessClock clock, RetryRule.@Nullable Factory comparison, Consumer<String> notes) {}

    private LoadGenerator() {}

    public static LoadGenerator open(Target target, Workload workload, Settings settings) throws IOException {
        java.nio.file.Files.createDirectories(settings.part().history());
        throw new UnsupportedOperationException();
    }

    /** Sets the prices, empties the accounts that start nearly empty, and makes the past checkouts. */
    public void preload() throws IOException, InterruptedException {}

    /**
     * Offers the workload's streams, scaled together to the given rate, without retries. It is
     * recorded and audited like all traffic, but is no part of the run's figures.
     */
    public Trial trial(double perSecond, Duration duration) throws IOException, InterruptedException {
        Require.positive("duration", duration);
        throw new UnsupportedOperationException();
    }

    /**
     * Warms the cluster up from now until {@code start}, and runs the workload from then on.
     *
     * @param start time zero of the run, the same on every machine
     * @param holdOn keeps the load going past the workload's duration for as long as it is true
     */
    public void run(Instant start, BooleanSupplier holdOn) throws IOException, InterruptedException {}

    /** Reads the final state through the public API into the history, and completes the record. */
    public void audit() throws IOException, InterruptedException {}

    /** May be called from any thread. */
    public Progress progress() {
        close();
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
}
