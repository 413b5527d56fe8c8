package dev.tallowpay.store.api;

import com.google.protobuf.ByteString;
import java.math.BigInteger;

/** What a {@link Transfer} means, in the terms of a general transaction. */
public final class Transfers {
    /** The number of the total that transfers move, and of the feed that lists them. */
    public static final int ACCOUNT = 0;

    /** The total that holds what the account's own has no room for, in {@link #CARRY}s. */
    public static final int CARRIED = 7;

    public static final long CARRY = 1L << 62;

    /** While anything is carried, the account's total is at least this, so it covers any transfer. */
    public static final long LEAST_WITH_CARRY = StoreLimits.AMOUNT;

    private Transfers() {}

    public static BigInteger whole(long total, long carried) {
        return BigInteger.valueOf(carried).multiply(BigInteger.valueOf(CARRY)).add(BigInteger.valueOf(total));
    }

    public static Counter carried() {
        return Counter.newBuilder().setTotal(CARRIED).build();
    }

    public static Transaction asTransaction(Transfer transfer) {
        return Transaction.newBuilder()
                .setOwner(transfer.getCredit().getPayer())
                .setOnce(transfer.getOnce())
                .addBranches(asBranch(transfer))
                .addBranches(
                        Branch.newBuilder().setAction(Branch.Action.DECLINE).setResult(transfer.getDeclined()))
                .build();
    }

    /** The branch that makes the transfer, for a transaction of the payer's that has other rules too. */
    public static Branch.Builder asBranch(TransferOrBuilder transfer) {
        Credit credit = transfer.getCredit();
        Counter balance = balance(transfer.getPayerInitial());
        return Branch.newBuilder()
                .addConditions(Ops.atLeast(balance, transfer.getFloor() + credit.getAmount()))
                .addMutations(Ops.add(balance, -credit.getAmount()))
                .addMutations(Ops.append(ACCOUNT, payersPosting(transfer.getPayee(), credit)))
                .addSends(Send.newBuilder()
                        .setOwner(transfer.getPayee())
                        .setCredit(credit)
                        .setEpoch(transfer.getEpoch()));
    }

    public static Counter balance(long initial) {
        return Counter.newBuilder().setTotal(ACCOUNT).setInitial(initial).build();
    }

    private static ByteString payersPosting(String payee, Credit credit) {
        return posting(credit, -credit.getAmount(), payee);
    }

    public static ByteString payeesPosting(Credit credit) {
        return posting(credit, credit.getAmount(), credit.getPayer());
    }

    private static ByteString posting(Credit credit, long change, String counterparty) {
        return Posting.newBuilder()
                .setKind(credit.getKind())
                .setChange(change)
                .setCounterparty(counterparty)
                .setReference(credit.getReference())
                .setTimeUnixMs(credit.getTimeUnixMs())
                .build()
                .toByteString();
    }
}
