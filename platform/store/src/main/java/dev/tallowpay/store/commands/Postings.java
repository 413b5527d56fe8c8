package dev.tallowpay.store.commands;

import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.digest.Effects;
import dev.tallowpay.store.moves.SlotLoad;
import dev.tallowpay.store.recent.RecentHistory;
import dev.tallowpay.store.requests.FlatEntry;
import dev.tallowpay.store.requests.Movement;
import dev.tallowpay.store.requests.Owner;
import dev.tallowpay.store.requests.Step;
import dev.tallowpay.store.rows.Accounts;
import org.jspecify.annotations.Nullable;

/** The only way in which money changes: an entry in an owner's history, and its account after that. */
public record Postings(
        Accounts accounts,
        RecentHistory recent,
        Effects effects,
        Step step,
        SlotLoad load,
        UnfundedOrders unfunded,
        Losses losses) {
    /** Makes the owner's account the current one, and returns what it can spend. */
    long seek(Owner owner) {
        accounts.seek(owner.key(), owner.hash(), step.openingCredit());
        return accounts.amount();
    }

    /**
     * The owner's account must be the current one.
     *
     * @param keySerial if the entry has a key
     */
    void post(Owner owner, FlatEntry entry, byte @Nullable [] keySerial) {
        long sequence = change(owner, entry.change(), entry.heldChange());
        recent.addEntry(owner.key(), sequence, keySerial, entry);
        unfunded.note(owner.key(), sequence, entry, keySerial != null);
    }

    /** The same for the shopper of a {@linkplain Movement#isSimpleSale simple sale}. */
    void postPurchase(Owner shopper, Movement sale) {
        recent.addPurchase(shopper.key(), change(shopper, sale.change(), 0), sale);
    }

    /** For its merchant, on the shopper's shard. */
    void postSale(Owner merchant, Movement sale, Owner shopper) {
        recent.addSale(
                merchant.key(), change(merchant, sale.amount() - sale.terms().fee(), 0), sale, shopper);
    }

    /** For its merchant, as it was sent. */
    void postSale(Owner merchant, FlatEntry sale) {
        recent.addSale(merchant.key(), change(merchant, sale.change(), 0), sale);
    }

    /** Returns the sequence of the entry. */
    private long change(Owner owner, long change, long heldChange) {
        accounts.post(change, heldChange);
        effects.add(owner.shortHash(), accounts.amount() + 31 * accounts.held(), accounts.sequence());
        load.count(owner.key());
        if (owner.role() == Party.MERCHANT_FIELD_NUMBER) {
            losses.notePosting(owner.key());
        }
        return accounts.sequence();
    }
}
