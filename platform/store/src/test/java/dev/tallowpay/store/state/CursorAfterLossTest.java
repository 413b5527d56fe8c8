package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.deliver;
import static dev.tallowpay.store.state.Build.ownersOn;
import static dev.tallowpay.store.state.Build.pull;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Events;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.Request;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two histories of one shard take the same credits, after different sales. */
class CursorAfterLossTest {
    private static final String MERCHANT = ownersOn(1, 2, "merchant:m", 1).getFirst();
    private static final String NEAR = ownersOn(1, 2, "shopper:s", 1).getFirst();
    private static final String FAR = ownersOn(0, 2, "shopper:s", 1).getFirst();

    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "1, true", "3, true"})
    void aCreditThatArrivesAgainHidesNoLoss(int inTransit, boolean sealed, @TempDir Path dir) throws IOException {
        try (Replica source = new Replica(dir.resolve("source"), 0, 2);
                Replica lost = new Replica(dir.resolve("lost"), 1, 2);
                Replica kept = new Replica(dir.resolve("kept"), 1, 2)) {
            for (int i = 0; i < inTransit; i++) {
                source.decide(transfer(FAR, "far" + i, MERCHANT, 5));
            }
            Parcel credits = source.ask(pull(0)).getFindings().getPulled().getParcels(0);
            sellAndTake(lost, 1_000, "lost", credits);
            sellAndTake(kept, 2_000, "new", credits);
            if (sealed) {
                lost.ask(Build.seal());
                kept.ask(Build.seal());
                lost.reopen();
                kept.reopen();
            }
            Events read = after(lost, Events.getDefaultInstance()).getFindings().getEvents();

            assertThat(read.getNext()).isEqualTo(1 + inTransit);
            assertThat(after(lost, read).hasFindings()).isTrue();
            assertThat(after(kept, read).getRejection().getReason()).isEqualTo(Rejection.Reason.UNKNOWN_CURSOR);
        }
    }

    /** Replicas of the release before must store the same bytes, and its gateways compute the same cursors. */
    @ParameterizedTest
    @CsvSource({"5, 0", "6, 1000"})
    void onlyFormat6NotesTheTimeInTransit(int format, long transitMs, @TempDir Path dir) throws IOException {
        try (Replica source = new Replica(dir.resolve("source"), 0, 2);
                Replica target = new Replica(dir.resolve("target"), 1, 2)) {
            target.stamp(format);
            source.decide(transfer(FAR, "far", MERCHANT, 5));
            sellAndTake(
                    target,
                    1_000,
                    "near",
                    source.ask(pull(0)).getFindings().getPulled().getParcels(0));

            assertThat(after(target, Events.getDefaultInstance())
                            .getFindings()
                            .getEvents()
                            .getEventsList())
                    .extracting(event -> event.getEntry().getTransitMs())
                    .containsExactly(0L, transitMs);
        }
    }

    private static void sellAndTake(Replica replica, long atMs, String key, Parcel credits) {
        replica.ask(
                transfer(NEAR, key, MERCHANT, 7).toBuilder().setAfterMs(atMs).build());
        replica.ask(deliver(credits));
    }

    private static Answer after(Replica replica, Events page) {
        Request.Builder read = Build.events(MERCHANT, page.getNext(), 100).toBuilder();
        read.getQueryBuilder().getEventsBuilder().setDigest(page.getNextDigest());
        return replica.ask(read.build());
    }
}
