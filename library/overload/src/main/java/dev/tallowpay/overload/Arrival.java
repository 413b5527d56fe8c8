package dev.tallowpay.overload;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What admission needs to know of one attempt. */
public interface Arrival {
    /** The most that is kept back from a deadline, so that a timeout still reaches the caller with its ticket. */
    Duration WAY_BACK = Duration.ofMillis(40);

    /** The {@link #ageNanos} of a request that does not say when it began. */
    long UNDATED = Long.MIN_VALUE;

    /** A hash that all the attempts of one request share. */
    long intention();

    /** A well-mixed hash of whoever sent it; 0 if that is unknown. */
    default long caller() {
        return 0;
    }

    /** Which class of traffic it belongs to, from 0 to 63. */
    default int kind() {
        return 0;
    }

    /** Which of its class's paths it takes. */
    default int shard() {
        return 0;
    }

    /** The path that it would take if it arrived now. That differs once its data has moved. */
    default int shardNow() {
        return shard();
    }

    /** Whether the request is a write with an idempotency key. */
    boolean keyed();

    /** Which attempt the caller says this is, counting from 1; 0 if it does not say. */
    int number();

    /** How much longer the caller will wait for this intention; 0 if it does not say. */
    long patienceNanos();

    @Nullable
    String ticket();

    long arrivedAt();

    /** How long before {@link #arrivedAt} the caller says that its call {@linkplain Began began}. A wrong clock can make it negative. */
    default long ageNanos() {
        return UNDATED;
    }

    /** When the caller stops waiting for this attempt. */
    Deadline deadline();

    /** Whether the request settles the fate of an earlier one, whose {@link #intention} is the complement of its own. Its retries go ahead of others. */
    default boolean endsDoubt() {
        return false;
    }

    /** When the work must end for its answer to get back in time. */
    default Deadline workDeadline() {
        long wayBack = Math.min(WAY_BACK.toNanos(), deadline().remainingNanos(arrivedAt()) / 8);
        return new Deadline(deadline().nanos() - wayBack);
    }
}
