package dev.tallowpay.store.commands;

import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.api.v4.Recalled;
import dev.tallowpay.store.moves.Holdings;
import dev.tallowpay.store.recent.Recall;
import dev.tallowpay.store.recent.RecentHistory;
import dev.tallowpay.store.requests.FlatCheckout;
import dev.tallowpay.store.requests.Step;
import dev.tallowpay.store.rows.Rows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The short way from a checkout's request to {@link Payments}, with no messages in between. One that is not simply paid is
 * left to {@link Writes}, which records what else may become of a key.
 */
public final class Checkouts {
    /** So many are taken together: few enough that all they read stays in the processor's cache. */
    static final int BATCH = 256;

    private final long[] accountHashes = new long[2 * BATCH];
    private final long[] rowHashes = new long[BATCH];
    private final long[] keyHashes = new long[BATCH];
    private final Holdings holdings;
    private final Rows rows;
    private final RecentHistory recent;
    private final Recall recall;
    private final Keys keys;
    private final Payments payments;
    private final Warrants warrants;
    private final Step step;
    private final FieldWriter writer = new FieldWriter();

    public Checkouts(Holdings holdings, Rows rows, Recall recall, Keys keys, Payments payments, Warrants warrants) {
        this.holdings = holdings;
        this.rows = rows;
        recent = payments.postings().recent();
        this.recall = recall;
        this.keys = keys;
        this.payments = payments;
        this.warrants = warrants;
        step = warrants.step();
    }

    /** Brings what these checkouts will read into the processor's cache. */
    void prefetch(List<@Nullable FlatCheckout> checkouts) {
        int accountCount = 0;
        for (int i = 0; i < checkouts.size(); i++) {
            FlatCheckout checkout = checkouts.get(i);
            if (checkout != null) {
                rowHashes[i] = checkout.keyRowHash();
                keyHashes[i] = recent.hashOfKey(checkout.shopper(), checkout.serial());
                accountHashes[accountCount++] = checkout.payer().hash();
                if (holdings.isOpen(checkout.merchant())) {
                    accountHashes[accountCount++] = checkout.payee().hash();
                }
            }
        }
        if (accountCount > 0) {
            payments.notices().prefetch(accountHashes, accountCount);
            rows.prefetchFilter(rowHashes, checkouts.size());
            recent.prefetchKeys(keyHashes, checkouts.size());
        }
    }

    /**
     * Returns false, with nothing changed that {@link Writes} would not change, unless the key is new and the money is moved. The shopper must be open here.
     *
     * @param place its own, among those that were last prefetched
     */
    boolean tryToMake(FlatCheckout checkout, int place) {
        byte[] shopper = checkout.shopper();
        if (warrants.endsToken(shopper, checkout.warrant())
                || warrants.objectionToOffer(checkout.terms().operator(), checkout.warrant()) != null
                || (checkout.terms().card() && step.aheadMs() > 0)) {
            return false;
        }
        boolean searched = keys.past().isSearched(shopper, checkout.searchedBefore());
        if (!searched || recent.mayHaveKey(keyHashes[place]) || rows.mayExist(rowHashes[place])) {
            Recalled sealed =
                    searched ? Recalled.getDefaultInstance() : keys.past().search(shopper, () -> recall.of(checkout));
            if (keys.find(shopper, checkout.serial(), sealed) != null) {
                return false;
            }
        }
        step.setOpeningCredit(checkout.openingCredit());
        step.proposeEpoch(checkout.epoch());
        boolean paid = payments.checkout(checkout.payer(), checkout.movement(), checkout.clearsCart())
                .getDecision()
                .hasApplied();
        if (paid && checkout.clearsBought()) {
            payments.carts().takeBought(shopper, checkout.toCheckout());
        }
        return paid;
    }

    byte[] answer(FlatCheckout made) {
        return made.answer(writer, step.timeMs());
    }
}
