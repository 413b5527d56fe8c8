package dev.tallowpay.harness.history;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A limit of the user's own, on the requests that began in a window of time.
 *
 * @param kinds empty for all
 * @param groups store groups that hold both parties of a request; empty for all
 * @param hotMerchant whether only requests about the first merchant count, or only the others; null for all
 * @param during a fault's id: only requests that began while it held. For {@link Metric#RECOVERY_S},
 *     the fault to look at; null means the worst.
 * @param fromS seconds since the run's start; null for the start
 * @param toS null for the end of the workload's duration
 */
public record Threshold(
        Metric metric,
        @Nullable Double min,
        @Nullable Double max,
        @Nullable String stream,
        @Nullable String population,
        Set<Kind> kinds,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Set<Integer> groups,
        @Nullable Boolean hotMerchant,
        @Nullable String during,
        @Nullable Double fromS,
        @Nullable Double toS) {
    public enum Metric {
        /** Requests whose first attempt got a good answer. */
        GOOD_SHARE,
        /** Requests that got a good answer within their caller's patience. */
        FINISHED_SHARE,
        /** Writes that were answered {@code applied}. */
        APPLIED_SHARE,
        /** Attempts answered {@code refused}. */
        REFUSED_SHARE,
        /** Attempts answered {@code unknown}, or not at all. */
        UNKNOWN_SHARE,
        GOODPUT_PER_S,
        ATTEMPTS_PER_REQUEST,
        /** Of good answers, from their attempt's planned start. */
        P50_MS,
        P99_MS,
        P999_MS,
        REFUSAL_P99_MS,
        /** From a request's beginning to its good answer, over all its attempts. */
        FINISH_P99_S,
        /** From a request's beginning to its definite answer; an unfinished one counts as its whole patience. */
        WAIT_P50_S,
        WAIT_P99_S,
        /** As in the recovery promise. Takes no stream, population, kind or window. */
        RECOVERY_S,
        /** The same, for 99.9% of new checkouts in the worst store group and the worst population. */
        RECOVERY_999_S,
        /** As {@link #RECOVERY_S}, without answers to retries. */
        FIRST_ATTEMPT_RECOVERY_S,
        /** Likewise, until 95% of new checkouts stay under 250 ms. */
        LATENCY_RECOVERY_S,
        /** The least that good answers over arrivals were in any 1 s window of the run. */
        WORST_SECOND_SHARE,
        /** Healthy nodes that the supervisor restarted. Like the next four, it is for the whole run. */
        RESTARTS,
        /** Times that the autoscaler resized a tier. */
        SCALING_MOVES,
        /** The most that a tier's memory grew over the second half of the run, as a share of it. */
        MEMORY_GROWTH,
        /** The longest that a credit was seen to have waited in an outbox. */
        SETTLEMENT_LAG_S,
        /** Elections and handovers in all store groups. */
        ELECTIONS
    }

    public Threshold {
        kinds = Set.copyOf(kinds);
        groups = Set.copyOf(groups);
        if (min == null && max == null) {
            throw new IllegalArgumentException("a threshold needs a min or a max");
        }
        if (min != null && max != null && min > max) {
            throw new IllegalArgumentException("the min is above the max");
        }
    }
}
