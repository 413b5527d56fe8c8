package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Condition;
import dev.tallowpay.store.api.Counter;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.Query;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.Send;
import dev.tallowpay.store.api.Shelves;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.Transaction;
import java.util.List;

/**
 * Turns down a bad request before any of it is done. A command in the log reaches every replica and is
 * applied again after a restart, so one that could throw halfway would stop the shard for good.
 */
final class RequestChecks {
    private final Holdings shard;

    RequestChecks(Holdings shard) {
        this.shard = shard;
    }

    void check(Transaction transaction, int bytes) {
        checkSize(bytes);
        checkLocal(transaction.getOwner());
        for (Branch branch : transaction.getBranchesList()) {
            InvalidRequest.unless(branch.getAction() != Branch.Action.UNRECOGNIZED, "unknown action");
            InvalidRequest.unless(
                    branch.getAction() == Branch.Action.APPLY
                            || branch.getMutationsCount() + branch.getSendsCount() == 0,
                    "only a branch that applies may mutate or send");
            branch.getConditionsList().forEach(RequestChecks::checkCondition);
            checkMutations(branch.getMutationsList());
            checkReads(branch.getReadsList());
            for (Send send : branch.getSendsList()) {
                // As its destination will read it: a send that is turned down there would block its stream.
                Arrival arrival = Arrival.parse(send.toByteArray());
                checkOwner(arrival.ownerKey());
                checkMutations(arrival.mutations());
            }
        }
    }

    void check(Query query, int bytes) {
        checkSize(bytes);
        checkLocal(query.getOwner());
        checkReads(query.getReadsList());
    }

    void checkDelivered(Arrival send) {
        checkOwner(send.ownerKey());
        checkMutations(send.mutations());
    }

    void check(FlatTransfer transfer, int bytes) {
        checkSize(bytes);
        checkLocal(transfer.payerKey());
        checkOwner(transfer.payeeKey());
    }

    void checkLocal(String owner) {
        if (Shelves.isShelf(owner)) {
            checkOwner(StorageKeys.owner(owner));
        } else {
            checkLocal(StorageKeys.owner(owner));
        }
    }

    private void checkLocal(byte[] ownerKey) {
        checkOwner(ownerKey);
        if (shard.shardOf(ownerKey) != shard.number()) {
            throw new NotHere();
        }
    }

    private static void checkSize(int bytes) {
        InvalidRequest.unless(bytes <= StoreLimits.REQUEST_BYTES, "the request is too large");
    }

    private static void checkOwner(byte[] ownerKey) {
        int bytes = StorageKeys.nameBytes(ownerKey);
        InvalidRequest.unless(bytes > 0 && bytes <= StoreLimits.OWNER_BYTES, "the owner is empty or too long");
    }

    private static void checkCondition(Condition condition) {
        switch (condition.getKindCase()) {
            case IN_RANGE -> checkCounter(condition.getInRange().getCounter());
            case FEWER_ROWS ->
                InvalidRequest.unless(
                        Integer.compareUnsigned(condition.getFewerRows().getThan(), StoreLimits.PAGE_ITEMS) <= 0,
                        "a condition counts too many rows");
            case ROW_EXISTS, ROW_MISSING -> {}
            case KIND_NOT_SET -> throw new InvalidRequest("unknown condition");
        }
    }

    private static void checkMutations(List<Mutation> mutations) {
        for (Mutation mutation : mutations) {
            switch (mutation.getKindCase()) {
                case ADD -> checkCounter(mutation.getAdd().getCounter());
                case APPEND -> checkNumber(mutation.getAppend().getFeed());
                case PUT, DELETE -> {}
                case KIND_NOT_SET -> throw new InvalidRequest("unknown mutation");
            }
        }
    }

    private static void checkReads(List<Read> reads) {
        int paged = 0;
        for (Read read : reads) {
            switch (read.getKindCase()) {
                case COUNTER -> checkCounter(read.getCounter());
                case PAGE -> checkNumber(read.getPage().getFeed());
                case ROW, SCAN -> {}
                case KIND_NOT_SET -> throw new InvalidRequest("unknown read");
            }
            paged += read.hasScan() || read.hasPage() ? 1 : 0;
        }
        InvalidRequest.unless(reads.size() <= StoreLimits.READS && paged <= StoreLimits.PAGED_READS, "too many reads");
    }

    private static void checkCounter(Counter counter) {
        InvalidRequest.unless(counter.hasTotal() || counter.hasRow(), "unknown counter");
        checkNumber(counter.getTotal());
    }

    private static void checkNumber(int totalOrFeed) {
        InvalidRequest.unless(
                Integer.compareUnsigned(totalOrFeed, StoreLimits.TOTALS_AND_FEEDS) < 0, "no such total or feed");
    }
}
