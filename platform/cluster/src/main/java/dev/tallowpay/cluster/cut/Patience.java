package dev.tallowpay.cluster.cut;

import dev.tallowpay.overload.Clock;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** One deadline for all the attempts of a command, whatever makes them fail. Work that is not timed has a few tries. */
final class Patience {
    /** A group takes up to about half of this to restart. */
    private static final Duration LIMIT = Duration.ofMinutes(1);

    private static final Duration REST = Duration.ofSeconds(1);
    private static final int UNCOUNTED_TRIES = 4;

    interface Step<T> {
        T run() throws IOException;
    }

    private final Clock clock;
    private final LongConsumer sleepNanos;
    private long giveUpAt;
    private int uncountedTries;

    Patience(Clock clock, LongConsumer sleepNanos) {
        this.clock = clock;
        this.sleepNanos = sleepNanos;
        giveUpAt = clock.nanos() + LIMIT.toNanos();
    }

    /** Throws the first failure after the deadline or the last try, or a {@link LastingFailure} at once. */
    <T> T repeat(Step<T> attempt) throws IOException {
        return repeat(attempt, failure -> !(failure instanceof LastingFailure));
    }

    /** Repeats only after a {@link LeaderFailure}. The deadline runs from the first, however long the work was until then. */
    <T> T acrossElections(Step<T> attempt) throws IOException {
        try {
            return attempt.run();
        } catch (LeaderFailure first) {
            giveUpAt = clock.nanos() + LIMIT.toNanos();
            return repeat(attempt, LeaderFailure.class::isInstance);
        }
    }

    private <T> T repeat(Step<T> attempt, Predicate<IOException> mayPass) throws IOException {
        while (true) {
            try {
                return attempt.run();
            } catch (IOException e) {
                if (!mayPass.test(e) || uncountedTries >= UNCOUNTED_TRIES || clock.nanos() - giveUpAt >= 0) {
                    throw e;
                }
                sleepNanos.accept(REST.toNanos());
            }
        }
    }

    /** For work that takes as long as the data is large. */
    <T> T uncounted(Step<T> work) throws IOException {
        uncountedTries++;
        long began = clock.nanos();
        try {
            return work.run();
        } finally {
            giveUpAt += clock.nanos() - began;
        }
    }
}
