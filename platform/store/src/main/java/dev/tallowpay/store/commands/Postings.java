package dev.tallowpay.store.commands;

import dev.tallowpay.store.digest.Effects;
import dev.tallowpay.store.moves.SlotLoad;
import dev.tallowpay.store.recent.RecentHistory;
import dev.tallowpay.store.requests.FlatEntry;
import dev.tallowpay.store.requests.Owner;
import dev.tallowpay.store.requests.Step;
import dev.tallowpay.store.rows.Accounts;
import org.jspecify.annotations.Nullable;

/** The only way in which money changes: an entry in an owner's history, and its account after that. */
public record Postings(Accounts accounts, RecentHistory recent, Effects effects, Step step, SlotLoad load) {
    long amountOf(Owner owner) {
        accounts.seek(owner.key(), owner.hash(), step.openingCredit());
        return accounts.amount();
    }

    /** @param keySerial if the entry has a key */
    void post(Owner owner, FlatEntry entry, byte @Nullable [] keySerial) {
        accounts.seek(owner.key(), owner.hash(), step.openingCredit());
        accounts.post(entry.change(), entry.heldChange());
        long sequence = accounts.sequence();
        effects.add(owner.shortHash(), accounts.amount() + 31 * accounts.held(), sequence);
        load.count(owner.key());
        recent.addEntry(owner.key(), sequence, keySerial, entry);
    }
}
