package dev.tallowpay.store.commands;

import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.moves.Unloading;
import dev.tallowpay.store.requests.Step;
import dev.tallowpay.store.rows.ExpiringKeys;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** What a tick does. Each does a bounded share, and says what the next will read, so that it can be fetched before. */
public final class Upkeep {
    private static final Duration WHILE_TIME_MATTERS = Duration.ofSeconds(1);

    /** A log that grew by itself would soon reach the place of a write that it has lost, and so hide the loss. */
    private static final Duration OTHERWISE = Duration.ofSeconds(30);

    /** The next tick comes within this. */
    private static final long AHEAD_MILLIS = OTHERWISE.plusSeconds(2).toMillis();

    private final Holds holds;
    private final Reservations reservations;
    private final FeeSweep fees;
    private final ExpiringKeys keys;
    private final Unloading unloading;
    private final Step step;
    private volatile List<Fetch> fetches;
    private boolean workLeft;
    private boolean timeWasAsked;

    Upkeep(Holds holds, Reservations reservations, FeeSweep fees, ExpiringKeys keys, Unloading unloading, Step step) {
        this.holds = holds;
        this.reservations = reservations;
        this.fees = fees;
        this.keys = keys;
        this.unloading = unloading;
        this.step = step;
        fetches = nextFetches();
    }

    public Duration tickAfter() {
        if (workLeft) {
            return Duration.ZERO;
        }
        // Fees that have long been due wait for their operator's shard, or are of slots that have left.
        boolean feesFallDue = fees.fees().anyDueAfter(step.timeMs() - OTHERWISE.toMillis());
        return timeWasAsked || feesFallDue || holds.open().mayHaveAny() || !reservations.isEmpty()
                ? WHILE_TIME_MATTERS
                : OTHERWISE;
    }

    /** A reader waits for the shard's time to move. */
    public void noteTimeAsked() {
        timeWasAsked = true;
    }

    /** For any thread. */
    List<Fetch> fetches() {
        return fetches;
    }

    /** Runs {@code changing} before anything that callers can see. */
    void tick(Runnable changing) {
        timeWasAsked = false;
        workLeft = holds.expireDue(changing);
        workLeft |= fees.sendDue(changing);
        workLeft |= keys.forgetDue(unloading::isArriving);
        workLeft |= unloading.discardDue();
        fetches = nextFetches();
    }

    /** Does nothing in a shard that has lost history: a hold may have been captured in what is lost. */
    void rest() {
        workLeft = false;
    }

    private List<Fetch> nextFetches() {
        return Stream.of(
                        holds.open().fetchesUntil(step.timeMs() + AHEAD_MILLIS),
                        fees.fetchesUntil(step.timeMs() + AHEAD_MILLIS),
                        keys.fetchesUntil(step.logTimeMs() + AHEAD_MILLIS),
                        unloading.fetchesToDiscardDue())
                .flatMap(List::stream)
                .toList();
    }
}
