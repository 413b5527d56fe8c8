package dev.tallowpay.store.commands;

import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.api.v4.Recalled;
import dev.tallowpay.store.moves.Holdings;
import dev.tallowpay.store.recent.Recall;
import dev.tallowpay.store.requests.FlatCheckout;
import dev.tallowpay.store.requests.Step;
import dev.tallowpay.store.rows.ExpiringKeys;
import dev.tallowpay.store.rows.Rows;
import dev.tallowpay.store.table.StorageKeys;
import org.jspecify.annotations.Nullable;

/**
 * The short way from a checkout's request to {@link Payments}, with no messages in between. One that is not simply paid is
 * left to {@link Writes}, which records what else may become of a key.
 */
public final class Checkouts {
    /** So many are taken together: few enough that all they read stays in the processor's cache. */
    static final int BATCH = 64;

    private final long[] accountHashes = new long[2 * BATCH];
    private final long[] rowHashes = new long[BATCH];
    private final long[] keyHashes = new long[BATCH];
    private final Holdings holdings;
    private final Rows rows;
    private final Recall recall;
    private final Keys keys;
    private final Payments payments;
    private final Step step;
    private final FieldWriter writer = new FieldWriter();

    public Checkouts(Holdings holdings, Rows rows, Recall recall, Keys keys, Payments payments, Step step) {
        this.holdings = holdings;
        this.rows = rows;
        this.recall = recall;
        this.keys = keys;
        this.payments = payments;
        this.step = step;
    }

    /** Brings what these checkouts will read into the processor's cache. */
    void prefetch(@Nullable FlatCheckout[] checkouts) {
        int count = 0;
        int accountCount = 0;
        for (FlatCheckout checkout : checkouts) {
            if (checkout != null) {
                rowHashes[count] = StorageKeys.hash(ExpiringKeys.rowOf(checkout.shopper(), checkout.serial()));
                keyHashes[count++] = payments.postings().recent().hashOfKey(checkout.shopper(), checkout.serial());
                accountHashes[accountCount++] = checkout.payer().hash();
                if (holdings.isOpen(checkout.merchant())) {
                    accountHashes[accountCount++] = checkout.payee().hash();
                }
            }
        }
        payments.postings().accounts().prefetch(accountHashes, accountCount);
        rows.prefetchFilter(rowHashes, count);
        payments.postings().recent().prefetchKeys(keyHashes, count);
    }

    /** Returns false, with nothing changed, unless the key is new and the money is moved. The shopper must be open here. */
    boolean tryToMake(FlatCheckout checkout) {
        byte[] shopper = checkout.shopper();
        Recalled sealed = keys.past().isSearched(shopper, checkout.searchedBefore())
                ? Recalled.getDefaultInstance()
                : keys.past().search(shopper, () -> recall.of(checkout));
        if (keys.find(shopper, checkout.serial(), sealed) != null) {
            return false;
        }
        step.setOpeningCredit(checkout.openingCredit());
        step.proposeEpoch(checkout.epoch());
        return payments.checkout(checkout.payer(), checkout.movement(writer), checkout.clearsCart())
                .getDecision()
                .hasApplied();
    }

    byte[] answer(FlatCheckout made) {
        return made.answer(writer, step.timeMs());
    }
}
