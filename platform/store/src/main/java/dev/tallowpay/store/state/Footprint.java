package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Condition;
import dev.tallowpay.store.api.Counter;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.Send;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.Transaction;
import dev.tallowpay.store.api.Transfers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** What a transaction may read of one owner, whichever branch it takes. */
final class Footprint {
    /** The head alone. */
    static final Footprint NONE = new Footprint();

    private final Set<String> rows = new HashSet<>();
    private final Map<String, Integer> scans = new HashMap<>();
    private final Set<String> credits = new HashSet<>();
    private boolean usesAccount;
    private boolean usesHead;

    private Footprint() {}

    /** By the owners' names. */
    static Map<String, Footprint> of(Transaction transaction) {
        Map<String, Footprint> owners = new HashMap<>();
        Footprint own = new Footprint();
        own.usesHead = true;
        owners.put(transaction.getOwner(), own);
        for (Branch branch : transaction.getBranchesList()) {
            branch.getConditionsList().forEach(own::add);
            branch.getMutationsList().forEach(own::add);
            branch.getReadsList().forEach(own::add);
            for (Send send : branch.getSendsList()) {
                Footprint other = owners.computeIfAbsent(send.getOwner(), _ -> new Footprint());
                other.usesAccount |= send.hasCredit();
                other.usesHead |= send.getMutationsCount() > 0;
                send.getMutationsList().forEach(other::add);
            }
        }
        return owners;
    }

    boolean usesAccount() {
        return usesAccount;
    }

    boolean usesHead() {
        return usesHead;
    }

    boolean usesRows() {
        return !rows.isEmpty() || !scans.isEmpty();
    }

    Set<String> rows() {
        return rows;
    }

    /** How many rows with each prefix. */
    Map<String, Integer> scans() {
        return scans;
    }

    /** The references of credits. */
    Set<String> credits() {
        return credits;
    }

    private void add(Condition condition) {
        switch (condition.getKindCase()) {
            case IN_RANGE -> add(condition.getInRange().getCounter());
            case ROW_EXISTS -> rows.add(condition.getRowExists());
            case ROW_MISSING -> rows.add(condition.getRowMissing());
            case FEWER_ROWS ->
                scan(
                        condition.getFewerRows().getPrefix(),
                        condition.getFewerRows().getThan());
            case KIND_NOT_SET -> {}
        }
    }

    /** A put reads nothing, and a delete reads rows only the first time, to take them back into the head. */
    private void add(Mutation mutation) {
        if (mutation.hasAdd()) {
            add(mutation.getAdd().getCounter());
        }
        usesAccount |= mutation.hasAppend() && mutation.getAppend().getFeed() == Transfers.ACCOUNT;
    }

    private void add(Read read) {
        switch (read.getKindCase()) {
            case COUNTER -> add(read.getCounter());
            case ROW -> rows.add(read.getRow());
            case SCAN -> scan(read.getScan().getPrefix(), read.getScan().getLimit());
            case PAGE -> usesAccount |= read.getPage().getFeed() == Transfers.ACCOUNT;
            case KIND_NOT_SET -> {}
        }
    }

    private void add(Counter counter) {
        if (counter.hasRow()) {
            rows.add(counter.getRow());
        } else {
            usesAccount |= counter.getTotal() == Transfers.ACCOUNT;
        }
        if (!counter.getInitialCredit().isEmpty()) {
            credits.add(counter.getInitialCredit());
        }
    }

    /** A scan looks at one row more than it takes. */
    private void scan(String prefix, int limit) {
        scans.merge(prefix, Math.clamp(Integer.toUnsignedLong(limit), 0, StoreLimits.PAGE_ITEMS) + 1, Math::max);
    }
}
