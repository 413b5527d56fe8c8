package dev.tallowpay.store.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Condition;
import dev.tallowpay.store.api.Counter;
import dev.tallowpay.store.api.Credit;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.Query;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.Send;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.Transaction;
import dev.tallowpay.store.api.Transfer;
import java.util.List;

/**
 * Turns down a bad request before any of it is done. A command in the log reaches every replica and is
 * applied again after a restart, so one that could throw halfway would stop the shard for good.
 */
final class RequestChecks {
    private final ShardId shard;

    RequestChecks(ShardId shard) {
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
                checkOwner(send.getOwner());
                checkContents(send);
            }
        }
    }

    void check(Query query, int bytes) {
        checkSize(bytes);
        checkLocal(query.getOwner());
        checkReads(query.getReadsList());
    }

    void checkDelivered(Send send) {
        checkLocal(send.getOwner());
        checkContents(send);
    }

    void check(Transfer transfer, int bytes) {
        checkSize(bytes);
        checkLocal(transfer.getCredit().getPayer());
        checkOwner(transfer.getPayee());
        checkAmount(transfer.getCredit());
        InvalidRequest.unless(
                transfer.hasOnce() && !transfer.getOnce().getExpires(), "a transfer needs a key that is kept for good");
        InvalidRequest.unless(
                transfer.getFloor() >= -StoreLimits.AMOUNT && transfer.getFloor() <= StoreLimits.AMOUNT,
                "the floor is out of range");
    }

    private static void checkContents(Send send) {
        checkAmount(send.getCredit());
        checkMutations(send.getMutationsList());
    }

    private static void checkAmount(Credit credit) {
        InvalidRequest.unless(
                credit.getAmount() >= 0 && credit.getAmount() <= StoreLimits.AMOUNT, "the amount is out of range");
    }

    void checkLocal(String owner) {
        checkOwner(owner);
        InvalidRequest.unless(shard.shardOf(owner) == shard.number(), "the owner is on another shard");
    }

    private static void checkSize(int bytes) {
        InvalidRequest.unless(bytes <= StoreLimits.REQUEST_BYTES, "the request is too large");
    }

    private static void checkOwner(String owner) {
        InvalidRequest.unless(
                !owner.isEmpty()
                        && (3 * owner.length() <= StoreLimits.OWNER_BYTES
                                || owner.getBytes(UTF_8).length <= StoreLimits.OWNER_BYTES),
                "the owner is empty or too long");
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
