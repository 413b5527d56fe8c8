package dev.tallowpay.store.state;

import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.api.StoreResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The short way to make a {@link Transfer}. Any that is not simply made is left to its general form. */
final class Payments {
    private final Holdings shard;
    private final Accounts accounts;
    private final OnceKeys keys;
    private final PaidKeys paid;
    private final Outbox outbox;
    private final Transactions transactions;
    private final FieldWriter writer = new FieldWriter();

    Payments(
            Holdings shard, Accounts accounts, OnceKeys keys, PaidKeys paid, Outbox outbox, Transactions transactions) {
        this.shard = shard;
        this.accounts = accounts;
        this.keys = keys;
        this.paid = paid;
        this.outbox = outbox;
        this.transactions = transactions;
    }

    /** Brings what these transfers will read into the processor's cache. */
    void prefetch(List<@Nullable FlatTransfer> transfers) {
        List<byte[]> onceKeys = new ArrayList<>(transfers.size());
        List<byte[]> owners = new ArrayList<>(2 * transfers.size());
        for (FlatTransfer transfer : transfers) {
            if (transfer != null) {
                onceKeys.add(transfer.onceKey());
                owners.add(transfer.payerKey());
                if (shard.shardOf(transfer.payeeKey()) == shard.number()) {
                    owners.add(transfer.payeeKey());
                }
            }
        }
        keys.prefetch(onceKeys);
        accounts.prefetch(owners);
    }

    /** Returns false, with nothing changed, unless the key is new and the money is moved. */
    boolean tryToMake(FlatTransfer transfer, long nowMillis) {
        int destination = shard.shardOf(transfer.payeeKey());
        // The transfer was checked ahead of time, and a command since may have frozen its slot.
        if (shard.shardOf(transfer.payerKey()) != shard.number()
                || transactions.obstacleTo(destination) != null
                || keys.find(transfer.payerKey(), transfer.onceKey()) != null) {
            return false;
        }
        Account payer = accounts.find(transfer.payerKey());
        Account payee = destination == shard.number() ? accounts.find(transfer.payeeKey()) : null;
        long balance = payer.balanceOr(transfer.payerInitial());
        long amount = transfer.credit().amount();
        if (balance < transfer.floor() + amount
                || Carry.runsLow(balance, balance - amount)
                || (payee != null
                        && (!accounts.areApart(payer, payee)
                                || Carry.overflows(
                                        payee.balanceOr(transfer.credit().payeeInitial()), amount)))) {
            return false;
        }
        paid.add(transfer.onceKey(), accounts.transfer(payer, payee, transfer));
        if (payee == null) {
            outbox.add(destination, transfer.credit(), transfer.epoch(), nowMillis);
        }
        return true;
    }

    /** The {@link StoreResponse} to a transfer that was made. */
    byte[] answer(FlatTransfer transfer) {
        return transfer.once()
                .writeDecision(writer.begin(StoreResponse.DECISION_FIELD_NUMBER))
                .end()
                .finish();
    }
}
