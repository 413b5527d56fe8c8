package dev.tallowpay.harness.check;

import static dev.tallowpay.harness.check.Breaches.Case.NO_REQUEST;
import static dev.tallowpay.harness.check.Breaches.Rule.RIGHT_ANSWERS;

import dev.tallowpay.harness.check.Fact.Source;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Names;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Holds what the marketplace's feed gave of one shopper's orders against the merchants' own events. Each must have come, first
 * in its merchant's order, and always with one id of its own.
 */
final class ShopFeedCheck {
    private ShopFeedCheck() {}

    static void check(Dossier shopper) {
        Map<Fact, Long> ids = new HashMap<>();
        Set<Long> used = new HashSet<>();
        for (Fact first : shopper.inShopFeed) {
            if (first.getSource() == Source.SHOP_FEED_EVENT) {
                ids.put(asMerchantHasIt(first), first.getFeedId());
                if (!used.add(first.getFeedId())) {
                    breach(shopper, "the feed gave another event's id to ", first);
                }
            }
        }
        for (Fact again : shopper.inShopFeed) {
            Long id = ids.putIfAbsent(asMerchantHasIt(again), again.getFeedId());
            if (id == null) {
                breach(shopper, "the feed had a later event before ", again);
            } else if (id != again.getFeedId()) {
                breach(shopper, "the feed changed the id of ", again);
            }
        }
        for (Fact event : shopper.counterpartEvents) {
            if (event.getOrder() != 0 && ids.remove(event) == null) {
                breach(shopper, "the feed missed ", event);
            }
        }
        ids.keySet().forEach(event -> breach(shopper, "only the feed has ", event));
    }

    private static Fact asMerchantHasIt(Fact inFeed) {
        return inFeed.toBuilder()
                .setSource(Source.COUNTERPART_EVENT)
                .clearFeedId()
                .build();
    }

    private static void breach(Dossier shopper, String what, Fact event) {
        shopper.breach(
                RIGHT_ANSWERS,
                what + "event " + event.getId() + " of " + Names.subject(event.getCounterpart()) + ", a "
                        + Kind.of(event.getKind()).label(),
                NO_REQUEST);
    }
}
