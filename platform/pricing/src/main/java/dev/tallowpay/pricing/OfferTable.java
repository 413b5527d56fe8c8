package dev.tallowpay.pricing;

import dev.tallowpay.domain.Limits;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Offer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The offers of a copy. Most are only a price, and fit a slot of the {@link PriceTable}. The slot of any other says so, and the offer
 * is kept beside the table while there is room. One that is not there, or was removed, is not found, and so is read from the store.
 */
final class OfferTable {
    private static final long NO_PLAIN_PRICE = Limits.MAX_AMOUNT + 1;

    /** Of the table's bytes. An offer with the longest names takes about half of this, and a usual one a seventh. */
    private static final int BYTES_PER_OFFER_BESIDE = 2_048;

    private final PriceTable prices;

    /** The least recently used comes first. */
    private final SequencedMap<String, Offer> withTerms = new LinkedHashMap<>(16, 0.75f, true);

    private long mostWithTerms;

    OfferTable(long maxBytes, byte[] salt) {
        prices = new PriceTable(maxBytes, salt);
        limitTo(maxBytes);
    }

    /** This alone is lent to other nodes. */
    PriceTable prices() {
        return prices;
    }

    void limitTo(long maxBytes) {
        prices.limitTo(maxBytes);
        mostWithTerms = Math.max(Limits.MAX_LINES, maxBytes / BYTES_PER_OFFER_BESIDE);
    }

    /** For each line. */
    SipHash.Digest[] digestsOf(BasketView basket) {
        var digests = new SipHash.Digest[basket.lines().size()];
        for (int i = 0; i < digests.length; i++) {
            digests[i] = prices.digestOf(basket.product(i));
        }
        return digests;
    }

    /** Null if any is missing. */
    Lookup.@Nullable Prices find(BasketView basket, SipHash.Digest[] digests, long asOf, long copiedMs) {
        long[] each = new long[digests.length];
        Terms terms = Terms.NONE;
        for (int i = 0; i < each.length; i++) {
            each[i] = prices.get(digests[i]);
            if (each[i] == NO_PLAIN_PRICE) {
                Offer offer = withTerms.getOrDefault(basket.product(i).text(), Offer.getDefaultInstance());
                each[i] = offer.getPrice();
                terms = terms.with(offer);
            }
            if (each[i] == PriceTable.ABSENT) {
                return null;
            }
        }
        return new Lookup.Prices(each, terms, asOf, copiedMs);
    }

    /** @param admit whether to add the product if it is not held; one that is held is always updated */
    void put(Offer offer, boolean admit) {
        Span name = ProductName.of(offer);
        boolean removed = offer.getPrice() == 0;
        boolean hasTerms = !removed && Terms.areSetBy(offer);
        prices.put(name, removed || hasTerms ? NO_PLAIN_PRICE : offer.getPrice(), admit && !removed);
        if (hasTerms) {
            withTerms.put(name.text(), offer);
        } else if (!withTerms.isEmpty()) {
            withTerms.remove(name.text());
        }
        while (withTerms.size() > mostWithTerms) {
            withTerms.pollFirstEntry();
        }
    }

    void clear() {
        prices.clear();
        withTerms.clear();
    }
}
