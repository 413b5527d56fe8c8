package dev.tallowpay.store.commands;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.SaleLines;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Applied;
import dev.tallowpay.store.api.v4.Decision;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.HoldRecord;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.OrderEntry;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.OrderStatus;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Recalled;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.RestoreHold;
import dev.tallowpay.store.api.v4.SettledKey;
import dev.tallowpay.store.history.SealedOrder;
import dev.tallowpay.store.recent.Recall;
import dev.tallowpay.store.requests.Answers;
import dev.tallowpay.store.requests.FlatEntry;
import dev.tallowpay.store.requests.FlatNotice;
import dev.tallowpay.store.requests.Owner;

/**
 * Gives one party of an order an entry that it has lost, and that another party has. The step keeps its time and its key, so it
 * is the same step, and not a second one. Nobody is told of it. See journal/losses.md.
 */
record RestoredEntries(Keys keys, Holds holds, Recounts recounts, KeylessSteps keyless) {
    private static final Answer UNFIT = Answers.declined(Decline.Reason.HOLD_ENDED);
    private static final Answer NOTHING_TO_DO =
            Answers.decided(Decision.newBuilder().setReplayed(true).setApplied(Applied.getDefaultInstance()));

    /** @param sealed what sealed history has of the order, and of the key in the entry's status */
    Answer restore(OrderEntry lost, Recalled sealed) {
        Owner owner = Owner.of(lost.getOwner());
        Entry entry = lost.getEntry();
        OrderId id = Recall.orderOf(lost);
        SealedOrder order = keys.past().order(lost.getOwner(), id, new SealedOrder(sealed.getOrderList()));
        if (order.has(entry)) {
            return NOTHING_TO_DO;
        }
        if (!lost.getOwner().hasMerchant() || entry.getKind() == Entry.Kind.ORDER) {
            deliver(lost.getOwner(), entry);
            if (lost.getOwner().hasOperator()) {
                Recall.ownKeyOf(lost)
                        .ifPresent(
                                key -> refer(owner.key(), key, entry.getStatus().getMerchant(), sealed));
            }
            return Answers.APPLIED;
        }
        if (order.sale() == null) {
            return entry.getKind() == Entry.Kind.REFUND ? UNFIT : Answers.rejected(Rejection.Reason.ORDER_NOT_SETTLED);
        }
        Entry.Builder own = entry.toBuilder();
        boolean fits = entry.getKind() == Entry.Kind.REFUND
                ? refund(owner, own, requireNonNull(order.status()))
                : changeHold(owner.key(), own, holds.open().get(owner.key(), id));
        if (!fits) {
            return UNFIT;
        }
        if (!entry.getStatus().hasKey() && entry.getKind() != Entry.Kind.EXPIRY) {
            keyless.add(owner.key(), id, own.build());
        }
        post(owner, own, sealed);
        holds.notices().owe(owner, Span.of(order.operator()), own.getFeeChange());
        return Answers.APPLIED;
    }

    /** As formats 5 to 7 did it, which knew only sales and their shoppers' ends. */
    void restore(RestoreHold hold, Recalled sealed) {
        Party party = SaleLines.partyOf(hold);
        SealedOrder order = keys.past().order(party, Recall.orderOf(hold), new SealedOrder(sealed.getOrderList()));
        if (hold.hasShopper() ? order.awaits(hold.getEntry()) : order.sale() == null) {
            deliver(party, hold.getEntry());
        }
    }

    private void deliver(Party party, Entry entry) {
        FlatNotice notice = FlatNotice.of(Owner.of(party), FlatEntry.of(entry));
        if (party.hasMerchant()) {
            recounts.undoFor(notice.owner(), entry);
        }
        holds.notices().take(notice);
    }

    /** Without its referral, a funding's key could be closed as not applied. */
    private void refer(byte[] funder, Key key, String merchant, Recalled sealed) {
        byte[] serial = Names.serial(key.getText()).toByteArray();
        if (keys.find(funder, serial, sealed) == null) {
            SettledKey.Builder referral = SettledKey.newBuilder()
                    .setKey(key)
                    .setApplied(Applied.newBuilder().setReferredTo(merchant));
            holds.notices().postings().recent().addKey(funder, serial, referral.build());
        }
    }

    /** Only the status tells the fee's share. A merchant who has spent the money since is not overdrawn. */
    private boolean refund(Owner merchant, Entry.Builder refund, OrderStatus before) {
        OrderStatus after = refund.getStatus();
        long amount = after.getRefunded() - before.getRefunded();
        if (after.getVersion() <= before.getVersion() || amount <= 0 || after.getRefunded() > before.getCaptured()) {
            return false;
        }
        long fee = Math.clamp(after.getFeeRefunded() - before.getFeeRefunded(), 0, amount);
        refund.setChange(fee - amount).clearHeldChange().setFeeChange(-fee);
        return holds.notices().postings().seek(merchant) >= amount - fee;
    }

    private boolean changeHold(byte[] merchant, Entry.Builder step, HoldRecord hold) {
        boolean funds = step.getKind() == Entry.Kind.FUNDING;
        if (!hold.hasOrder() || (funds && !hold.getTerms().getCard())) {
            return false;
        }
        holds.open().remove(merchant, hold);
        step.setHeldChange(Math.max(step.getHeldChange(), -hold.getAmount()));
        long left = hold.getAmount() + step.getHeldChange();
        if (left > 0) {
            // Unless it has just been funded, its key has paid a second time since this step.
            holds.open()
                    .put(
                            merchant,
                            funds
                                    ? Holds.funded(hold, left, step.getStatus())
                                    : hold.toBuilder().setAmount(left).build());
        } else if (step.getStatus().getState() != OrderStatus.State.PAID) {
            holds.shelves().giveBack(merchant, hold.getUnitsList());
        }
        return true;
    }

    private void post(Owner merchant, Entry.Builder entry, Recalled sealed) {
        Key key = entry.getStatus().getKey();
        entry.getStatusBuilder().clearKey();
        byte[] serial = Names.serial(key.getText()).toByteArray();
        if (key.hasText() && keys.find(merchant.key(), serial, sealed) == null) {
            entry.setKey(key);
        }
        Postings postings = holds.notices().postings();
        postings.seek(merchant);
        FlatEntry posted = FlatEntry.of(entry.build())
                .postedAt(postings.step().timeMs(), holds.notices().out());
        postings.post(merchant, posted, entry.hasKey() ? serial : null);
    }
}
