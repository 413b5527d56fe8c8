package dev.tallowpay.store.state.bench;

import static dev.tallowpay.store.api.Ops.add;
import static dev.tallowpay.store.api.Ops.atLeast;
import static dev.tallowpay.store.api.Ops.fewerRows;
import static dev.tallowpay.store.api.Ops.row;
import static dev.tallowpay.store.api.Ops.scan;
import static dev.tallowpay.store.state.Build.applying;
import static dev.tallowpay.store.state.Build.delete;
import static dev.tallowpay.store.state.Build.deliver;
import static dev.tallowpay.store.state.Build.ownersOn;
import static dev.tallowpay.store.state.Build.text;
import static dev.tallowpay.store.state.Build.transaction;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Condition;
import dev.tallowpay.store.api.Credit;
import dev.tallowpay.store.api.OnceKey;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Send;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.Transfer;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * What shard 0 of ten sees of Tallowpay at full size: its shoppers, chosen evenly, and 50,000
 * merchants with skewed sales. Requests have the shapes and sizes of the ledger's and pricing's.
 */
final class Traffic {
    static final int SHARDS = 10;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<String> shoppers;
    private final List<List<String>> merchants;
    private final long[] delivered = new long[SHARDS];

    Traffic(int shoppers) {
        this(
                ownersOn(0, SHARDS, "shopper:s", shoppers),
                IntStream.range(0, SHARDS)
                        .mapToObj(shard -> ownersOn(shard, SHARDS, "merchant:m", 5_000))
                        .toList());
    }

    /** @param merchants of each shard that is sold to, the busiest first */
    Traffic(List<String> shoppers, List<List<String>> merchants) {
        this.shoppers = shoppers;
        this.merchants = merchants;
    }

    String busiestMerchant() {
        return merchants.getFirst().getFirst();
    }

    String shopper() {
        return shoppers.get(random.nextInt(shoppers.size()));
    }

    StoreRequest checkout() {
        return StoreRequest.newBuilder()
                .setTransfer(Transfer.newBuilder()
                        .setOnce(newKey())
                        .setPayee(merchantOn(random.nextInt(merchants.size())))
                        .setCredit(credit())
                        .setPayerInitial(100_000_000)
                        .setDeclined(text("no")))
                .build();
    }

    /** Two edits in three add a line, of which a cart has at most eight; the others remove one. */
    StoreRequest cartEdit() {
        String line = "cm17/sku-" + random.nextInt(8);
        OnceKey.Builder key = newKey().setExpires(true);
        if (random.nextInt(3) == 0) {
            return transaction(shopper(), key, applying(delete(line)).addReads(scan("c", "", 100)));
        }
        return transaction(
                shopper(),
                key,
                applying(add(row(line), 1))
                        .addConditions(Condition.newBuilder().setRowMissing(line))
                        .addConditions(fewerRows("c", 100)),
                applying(add(row(line), 1))
                        .addConditions(Condition.newBuilder().setRowExists(line))
                        .addConditions(atLeast(row(line), 0)));
    }

    /** The next credits from another shard's checkouts. */
    StoreRequest delivery(int source, int sends) {
        Parcel.Builder parcel = Parcel.newBuilder().setSource(source).setFirstSequence(delivered[source] + 1);
        for (int i = 0; i < sends; i++) {
            parcel.addSends(Send.newBuilder()
                    .setOwner(merchantOn(0))
                    .setCredit(credit())
                    .build()
                    .toByteString());
        }
        delivered[source] += sends;
        return deliver(parcel.build());
    }

    private Credit.Builder credit() {
        String shopper = shopper();
        return Credit.newBuilder()
                .setPayer(shopper)
                .setAmount(random.nextInt(100, 10_000))
                .setKind(1)
                .setReference(orderId(shopper))
                .setTimeUnixMs(1_800_000_000_000L);
    }

    /** Rank r is chosen about as often as 1/r. */
    private String merchantOn(int shard) {
        List<String> ranked = merchants.get(shard);
        return ranked.get((int) Math.pow(ranked.size(), random.nextDouble()) - 1);
    }

    private OnceKey.Builder newKey() {
        return OnceKey.newBuilder()
                .setKey(new UUID(random.nextLong(), random.nextLong()).toString())
                .setFingerprint(noise(16))
                .setRequestId(Base64.getUrlEncoder().encodeToString(noise(12).toByteArray()));
    }

    private String orderId(String shopper) {
        return Base64.getUrlEncoder().encodeToString(noise(15).toByteArray()) + "."
                + shopper.substring("shopper:".length());
    }

    private ByteString noise(int bytes) {
        byte[] noise = new byte[bytes];
        random.nextBytes(noise);
        return ByteString.copyFrom(noise);
    }
}
