package dev.tallowpay.harness.load;

import dev.tallowpay.harness.history.Catalog;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Directs the lanes' {@link Audit}s: settles what is in doubt, lets the credits arrive, and reads everything. */
final class FinalRead {
    /** Credits arrive within 1 s when the cluster is healthy. */
    private static final Duration QUIET = Duration.ofMillis(1_200);

    /** Another machine's checkouts cannot be counted here, and it may stop a little later. */
    private static final Duration QUIET_AMONG_MACHINES = Duration.ofSeconds(6);

    /** A credit that is known to be due and has not come by then is left for the checker to miss. */
    private static final Duration QUIET_WHILE_SHORT = Duration.ofSeconds(20);

    /** The operator has its fees by then. */
    private static final Duration QUIET_FOR_FEES = Duration.ofMinutes(1);

    private static final Duration BETWEEN_PASSES = Duration.ofMillis(300);

    /** By then a reservation that nobody came to pay has been fenced and released. */
    private static final Duration RESERVATIONS_END = Duration.ofSeconds(8);

    private FinalRead() {}

    static void run(Lanes lanes, List<ShopFeed> feeds, LoadGenerator.Settings settings)
            throws IOException, InterruptedException {
        List<Audit> audits = lanes.each(Audit::new);
        while (lanes.sum(lane -> lane.trail.earlyCloses) > 0) {
            Thread.sleep(Session.POLL_MILLIS);
        }
        settings.notes().accept("auditing keys and merchants");
        lanes.work(lane -> audits.get(lane.index).keys());
        Catalog catalog = lanes.each(lane -> lane.world.catalog()).getFirst();
        if (catalog.sale().on()) {
            settings.notes().accept("waiting for reservations and holds to end");
            Thread.sleep(RESERVATIONS_END
                    .plusSeconds(catalog.sale().holdS())
                    .plus(catalog.offers() ? OfferAsks.CARD_OFFER_LIFE : Duration.ZERO));
        }
        awaitCredits(lanes, audits, settings.parts(), catalog.offers());
        lanes.await(lane -> feeds.get(lane.index).finish());
        settings.notes().accept("auditing every account that was used");
        lanes.work(lane -> audits.get(lane.index).finalStates());
    }

    private static void awaitCredits(Lanes lanes, List<Audit> audits, int parts, boolean offers)
            throws IOException, InterruptedException {
        long due = lanes.sum(lane -> lane.trail.appliedCheckouts);
        long lastNews = System.nanoTime();
        for (long seen = 0; ; Thread.sleep(BETWEEN_PASSES)) {
            long passBegan = System.nanoTime();
            lanes.work(lane -> audits.get(lane.index).merchantFeeds());
            long before = seen;
            seen = lanes.sum(lane -> audits.get(lane.index).merchantEvents);
            if (seen > before) {
                lastNews = passBegan;
                continue;
            }
            boolean stillShort = lanes.sum(lane -> audits.get(lane.index).merchantOrders) < due;
            Duration quiet = parts > 1 ? QUIET_AMONG_MACHINES : stillShort ? QUIET_WHILE_SHORT : QUIET;
            boolean feesMayCome =
                    offers && (parts > 1 || lanes.sum(lane -> audits.get(lane.index).feesOnTheirWay) != 0);
            if (passBegan - lastNews >= (feesMayCome ? QUIET_FOR_FEES : quiet).toNanos()) {
                return;
            }
        }
    }
}
