package dev.tallowpay.harness.load;

import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.history.ShopFeedPage;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows one lane's part of the marketplace's feed with one cursor, through all faults and moves, into the history. */
final class ShopFeed {
    /** So that a reader who has caught up gets more than one event a page. */
    private static final long REST_NANOS = 50_000_000;

    private final Lane lane;
    private @Nullable CompletableFuture<Void> reading;
    private boolean ending;

    ShopFeed(Lane lane) {
        this.lane = lane;
    }

    /** Begins, unless it has already. The result is that of {@link #finish}. */
    CompletableFuture<Void> follow() {
        if (reading == null) {
            reading = lane.world.catalog().offers()
                    ? Batch.run(lane, Stream.of(batch -> read(batch, "")))
                    : CompletableFuture.completedFuture(null);
        }
        return reading;
    }

    /** Completes once it has read all that the merchants have now. */
    CompletableFuture<Void> finish() {
        ending = true;
        return follow();
    }

    private void read(Batch batch, String after) {
        boolean mayBeLast = ending;
        batch.ask(lane.asks.shopFeed(after, lane.turn(), lane.turns()), page -> {
            record(page);
            if (page.more) {
                read(batch, page.next);
            } else if (mayBeLast) {
                batch.done();
            } else {
                lane.timers.set(Timers.of(() -> read(batch, page.next)), System.nanoTime() + REST_NANOS);
            }
        });
    }

    /** The merchants of past checkouts are not audited. */
    private void record(Body page) {
        ShopFeedPage.Builder kept = ShopFeedPage.newBuilder();
        page.events.stream()
                .filter(event ->
                        Names.index(event.getMerchant()) < lane.world.catalog().merchants())
                .forEach(kept::addEvents);
        if (kept.getEventsCount() > 0) {
            lane.history.add(kept.build());
        }
    }
}
