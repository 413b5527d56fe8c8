package dev.tallowpay.pricing;

import dev.tallowpay.domain.Background;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.Tail;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Offers;
import dev.tallowpay.store.api.v4.Query;
import java.time.Duration;

/** Keeps the copy of one shard's prices up to date, at a cost that follows its use. */
final class PriceFeed {
    /** With a poll's round trip, this stays under the second in which a change must be seen. */
    static final Duration PERIOD = Duration.ofMillis(700);

    /** A copy that nobody has asked since the last poll is only kept young enough to ride out an outage. */
    private static final Duration IDLE_AGE = Duration.ofSeconds(5);

    /** Such copies are all polled in one period of this many, which is just within that age. */
    static final int IDLE_PERIODS = (int) IDLE_AGE.dividedBy(PERIOD);

    /** A shard that has left a read unanswered for this long is not worth waiting for. */
    static final Duration SILENCE = Duration.ofMillis(200);

    private final Clock clock;
    private final Background store;
    private final int shard;
    private final PriceCopy copy;
    private boolean wanted;
    private boolean polling;
    private boolean failed;
    private long sentAt;

    PriceFeed(Clock clock, Background store, int shard, PriceCopy copy) {
        this.clock = clock;
        this.store = store;
        this.shard = shard;
        this.copy = copy;
    }

    void wanted() {
        wanted = true;
    }

    /** Whether the shard is not answering, so that a caller would wait for it in vain. */
    boolean struggling() {
        return failed || (polling && clock.nanos() - sentAt > SILENCE.toNanos());
    }

    void pollIfDue() {
        if (copy.started() && !polling && (wanted || failed || copy.age().compareTo(IDLE_AGE) > 0)) {
            wanted = false;
            poll();
        }
    }

    private void poll() {
        polling = true;
        sentAt = clock.nanos();
        Tail.Builder tail =
                Tail.newBuilder().setAfter(copy.position()).setMark(copy.mark()).setLimit(StoreLimits.PAGE_ITEMS);
        store.ask(shard, Query.newBuilder().setTail(tail), this::answered, _ -> unanswered());
    }

    /** Also if the shard has lost history, and so confirms nothing. */
    private void unanswered() {
        polling = false;
        failed = true;
    }

    private void answered(Answer answer) {
        if (!answer.hasFindings()) {
            unanswered();
            return;
        }
        Offers changes = answer.getFindings().getOffers();
        polling = false;
        failed = false;
        copy.follow(changes, sentAt, answer.getTimeMs());
        if (changes.getMore()) {
            poll();
        }
    }
}
