package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Counter;
import dev.tallowpay.store.api.Credit;
import dev.tallowpay.store.api.Deliver;
import dev.tallowpay.store.api.KeyRef;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.OnceKey;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Pull;
import dev.tallowpay.store.api.Query;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.Receipt;
import dev.tallowpay.store.api.Receipts;
import dev.tallowpay.store.api.Send;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.Tail;
import dev.tallowpay.store.api.Transaction;
import dev.tallowpay.store.api.Transfer;
import java.util.List;
import java.util.stream.IntStream;

/** Short ways to write the store's requests, beside those in {@link dev.tallowpay.store.api.Ops}. */
public final class Build {
    private Build() {}

    /** The first names with this prefix that live on the shard. */
    public static List<String> ownersOn(int shard, int shards, String prefix, int count) {
        Placement placement = new Placement(shards);
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> prefix + i)
                .filter(owner -> placement.shardOf(owner) == shard)
                .limit(count)
                .toList();
    }

    public static ByteString text(String text) {
        return ByteString.copyFromUtf8(text);
    }

    public static Counter total(int number, long initial) {
        return Counter.newBuilder().setTotal(number).setInitial(initial).build();
    }

    public static Mutation put(String row, ByteString value, long number, boolean publish) {
        return Mutation.newBuilder()
                .setPut(Mutation.Put.newBuilder()
                        .setRow(row)
                        .setValue(value)
                        .setNumber(number)
                        .setPublish(publish))
                .build();
    }

    public static Mutation delete(String row) {
        return Mutation.newBuilder().setDelete(row).build();
    }

    public static Send send(String owner, Mutation... mutations) {
        return Send.newBuilder()
                .setOwner(owner)
                .addAllMutations(List.of(mutations))
                .build();
    }

    public static Branch.Builder applying(Mutation... mutations) {
        return Branch.newBuilder().addAllMutations(List.of(mutations));
    }

    public static Branch.Builder declining() {
        return Branch.newBuilder().setAction(Branch.Action.DECLINE);
    }

    public static OnceKey.Builder once(String key) {
        return OnceKey.newBuilder().setKey(key).setFingerprint(text("same")).setRequestId("first");
    }

    public static StoreRequest transaction(String owner, Branch.Builder branch) {
        return StoreRequest.newBuilder()
                .setTransaction(Transaction.newBuilder().setOwner(owner).addBranches(branch))
                .build();
    }

    public static StoreRequest transaction(String owner, OnceKey.Builder once, Branch.Builder... branches) {
        Transaction.Builder transaction =
                Transaction.newBuilder().setOwner(owner).setOnce(once);
        List.of(branches).forEach(transaction::addBranches);
        return StoreRequest.newBuilder().setTransaction(transaction).build();
    }

    /** From a payer who may go into debt. */
    public static StoreRequest transfer(String payer, OnceKey.Builder once, String payee, long amount) {
        return StoreRequest.newBuilder()
                .setTransfer(Transfer.newBuilder()
                        .setOnce(once)
                        .setPayee(payee)
                        .setFloor(-StoreLimits.AMOUNT)
                        .setCredit(Credit.newBuilder()
                                .setPayer(payer)
                                .setAmount(amount)
                                .setReference(once.getKey())))
                .build();
    }

    public static StoreRequest closeKey(String owner, String key) {
        return StoreRequest.newBuilder()
                .setCloseKey(KeyRef.newBuilder().setOwner(owner).setKey(key))
                .build();
    }

    public static StoreRequest lookUpKey(String owner, String key) {
        return StoreRequest.newBuilder()
                .setLookUpKey(KeyRef.newBuilder().setOwner(owner).setKey(key))
                .build();
    }

    public static Read count(Counter counter) {
        return Read.newBuilder().setCounter(counter).build();
    }

    public static Read page(int feed, long after, int limit) {
        return Read.newBuilder()
                .setPage(Read.Page.newBuilder().setFeed(feed).setAfter(after).setLimit(limit))
                .build();
    }

    public static StoreRequest query(String owner, Read... reads) {
        return StoreRequest.newBuilder()
                .setQuery(Query.newBuilder().setOwner(owner).addAllReads(List.of(reads)))
                .build();
    }

    public static StoreRequest tail(long after, int limit) {
        return StoreRequest.newBuilder()
                .setTail(Tail.newBuilder().setAfter(after).setLimit(limit))
                .build();
    }

    public static StoreRequest pull(int leaseMillis) {
        return StoreRequest.newBuilder()
                .setPull(Pull.newBuilder().setLeaseMillis(leaseMillis))
                .build();
    }

    public static StoreRequest deliver(Parcel parcel) {
        return StoreRequest.newBuilder()
                .setDeliver(Deliver.newBuilder().addParcels(parcel))
                .build();
    }

    public static StoreRequest acknowledge(List<Receipt> receipts) {
        return StoreRequest.newBuilder()
                .setAcknowledge(Receipts.newBuilder().addAllReceipts(receipts))
                .build();
    }

    /** What the destination would give for a whole parcel. */
    public static Receipt receiptFor(Parcel parcel) {
        return Receipt.newBuilder()
                .setSource(parcel.getSource())
                .setDestination(parcel.getDestination())
                .setThroughSequence(parcel.getFirstSequence() + parcel.getSendsCount() - 1)
                .build();
    }
}
