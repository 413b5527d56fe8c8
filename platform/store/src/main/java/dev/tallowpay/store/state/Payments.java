package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Transfer;
import dev.tallowpay.store.api.Transfers;

/** The short way to make a {@link Transfer}. Any that is not simply made is left to its general form. */
final class Payments {
    private final ShardId shard;
    private final Accounts accounts;
    private final OnceKeys keys;
    private final PaidKeys paid;
    private final Outbox outbox;
    private final Transactions transactions;

    Payments(ShardId shard, Accounts accounts, OnceKeys keys, PaidKeys paid, Outbox outbox, Transactions transactions) {
        this.shard = shard;
        this.accounts = accounts;
        this.keys = keys;
        this.paid = paid;
        this.outbox = outbox;
        this.transactions = transactions;
    }

    /** Returns false, with nothing changed, unless the key is new and the money is moved. */
    boolean tryToMake(Transfer transfer, long nowMillis) {
        String name = transfer.getCredit().getPayer();
        byte[] payerKey = StorageKeys.owner(name);
        byte[] payeeKey = StorageKeys.owner(transfer.getPayee());
        byte[] onceKey = StorageKeys.onceKey(payerKey, transfer.getOnce().getKey());
        int destination = shard.shardOf(payeeKey);
        if (transactions.obstacleTo(destination) != null
                || keys.find(name, transfer.getOnce().getKey(), onceKey) != null) {
            return false;
        }
        Account payer = accounts.find(name, payerKey);
        Account payee = destination == shard.number() ? accounts.find(transfer.getPayee(), payeeKey) : null;
        if (payer.balanceOr(transfer.getPayerInitial()) < Transfers.leastBalance(transfer)
                || (payee != null && !accounts.areApart(payer, payee))) {
            return false;
        }
        paid.add(onceKey, accounts.transfer(payer, payee, transfer));
        if (payee == null) {
            outbox.add(destination, Transfers.send(transfer), nowMillis);
        }
        return true;
    }
}
