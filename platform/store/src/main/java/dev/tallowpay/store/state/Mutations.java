package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Counter;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.Row;
import dev.tallowpay.store.api.Transfers;
import java.util.List;

/** Changes owners on this shard. Nothing here can fail, so a list of mutations is never half made. */
final class Mutations {
    private final Owners owners;
    private final Accounts accounts;
    private final PublishedChanges published;

    Mutations(Owners owners, Accounts accounts, PublishedChanges published) {
        this.accounts = accounts;
        this.owners = owners;
        this.published = published;
    }

    void make(Arrival arrival) {
        FlatCredit credit = arrival.credit();
        if (credit != null) {
            Account payee = accounts.find(arrival.ownerKey());
            long balance = payee.balanceOr(credit.payeeInitial());
            if (Carry.overflows(balance, credit.amount())) {
                Carry.makeRoom(owners.forWriting(StorageKeys.ownerName(arrival.ownerKey())), balance);
                payee = accounts.find(arrival.ownerKey());
            }
            accounts.credit(payee, credit);
        }
        if (!arrival.mutations().isEmpty()) {
            make(owners.forWriting(StorageKeys.ownerName(arrival.ownerKey())), arrival.mutations());
        }
    }

    void prefetch(List<Arrival> arrivals) {
        accounts.prefetch(arrivals.stream().map(Arrival::ownerKey).toList());
    }

    void make(Owner owner, List<Mutation> mutations) {
        for (Mutation mutation : mutations) {
            switch (mutation.getKindCase()) {
                case PUT -> put(owner, mutation.getPut());
                case DELETE -> owner.head().delete(mutation.getDelete());
                case ADD ->
                    add(owner, mutation.getAdd().getCounter(), mutation.getAdd().getDelta());
                case APPEND ->
                    owner.append(
                            mutation.getAppend().getFeed(), mutation.getAppend().getValue());
                case KIND_NOT_SET -> throw new IllegalArgumentException("unchecked mutation");
            }
        }
    }

    private void put(Owner owner, Mutation.Put put) {
        Row row = Row.newBuilder()
                .setName(put.getRow())
                .setValue(put.getValue())
                .setNumber(put.getNumber())
                .build();
        owner.head().put(row);
        if (put.getPublish()) {
            published.add(owner.name(), row);
        }
    }

    private static void add(Owner owner, Counter counter, long delta) {
        if (counter.hasTotal()) {
            long before = owner.count(counter);
            long after = saturatedSum(before, delta);
            owner.setTotal(counter.getTotal(), after);
            if (counter.getTotal() == Transfers.ACCOUNT && Carry.runsLow(before, after)) {
                Carry.refill(owner, after);
            }
            return;
        }
        Row stored = owner.head().row(counter.getRow());
        Row.Builder row = stored == null
                ? Row.newBuilder().setName(counter.getRow()).setNumber(owner.initial(counter))
                : stored.toBuilder();
        owner.head().put(row.setNumber(saturatedSum(row.getNumber(), delta)).build());
    }

    static long saturatedSum(long count, long delta) {
        if (delta > 0) {
            return Math.min(count, Long.MAX_VALUE - delta) + delta;
        }
        return Math.max(count, Long.MIN_VALUE - delta) + delta;
    }
}
