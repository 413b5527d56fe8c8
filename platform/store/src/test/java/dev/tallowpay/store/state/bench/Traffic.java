package dev.tallowpay.store.state.bench;

import static dev.tallowpay.store.state.Build.cartLine;
import static dev.tallowpay.store.state.Build.deliver;
import static dev.tallowpay.store.state.Build.idOf;
import static dev.tallowpay.store.state.Build.line;
import static dev.tallowpay.store.state.Build.ownersOn;
import static dev.tallowpay.store.state.Build.party;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Adjustment;
import dev.tallowpay.store.api.v4.CartLine;
import dev.tallowpay.store.api.v4.Checkout;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.Notice;
import dev.tallowpay.store.api.v4.OrderLine;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Terms;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.requests.RequestChecks;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What shard 0 of ten sees of Tallowpay at full size: its shoppers, chosen evenly, and 50,000
 * merchants with skewed sales. Requests have the shapes and sizes of the ledger's and pricing's.
 */
final class Traffic {
    static final int SHARDS = 10;

    /** As in the shipped topologies. */
    static final long OPENING_CREDIT = 100_000_000;

    /** Whether checkouts have an offer, with tax, shipping and a fee. */
    boolean offers;

    private final Placement placement;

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
        placement = new Placement(merchants.size());
    }

    String busiestMerchant() {
        return merchants.getFirst().getFirst();
    }

    String shopper() {
        return shoppers.get(random.nextInt(shoppers.size()));
    }

    Request checkout() {
        Checkout.Builder checkout = Checkout.newBuilder()
                .setMerchant(idOf(merchantOn(random.nextInt(merchants.size()))))
                .addAllLines(lines());
        if (offers) {
            checkout.setTerms(termsFor(RequestChecks.totalOf(checkout.build())));
        }
        return write(Write.newBuilder().setCheckout(checkout));
    }

    private static Terms.Builder termsFor(long lines) {
        Terms.Builder terms = Terms.newBuilder()
                .setOperator("market")
                .setTotal(lines + lines / 5 + 499)
                .setFee(lines / 10)
                .setExpiresMs(1_900_000_000_000L);
        terms.addAdjustmentsBuilder().setKind(Adjustment.Kind.TAX).setAmount(lines / 5);
        terms.addAdjustmentsBuilder().setKind(Adjustment.Kind.SHIPPING).setAmount(499);
        return terms;
    }

    /** Of a part of a checkout, if its merchant is on this shard. */
    Optional<Request> refundOf(Request checkout) {
        Write sale = checkout.getCommand().getWrite();
        Party merchant = Names.merchant(sale.getCheckout().getMerchant());
        Request.Builder refund = write(Write.newBuilder()).toBuilder();
        refund.getCommandBuilder()
                .getWriteBuilder()
                .setOwner(merchant)
                .getRefundBuilder()
                .setAmount(1)
                .getOrderBuilder()
                .setShopper(sale.getOwner().getShopper())
                .setSerial(Names.serial(sale.getKey().getText()));
        return Optional.of(refund.build()).filter(_ -> placement.shardOfSlot(Names.slotOf(merchant)) == 0);
    }

    /** Two edits in three add a line, of which a cart has at most eight; the others remove one. */
    Request cartEdit() {
        CartLine.Builder line = cartLine("sku-" + random.nextInt(8));
        return write(
                random.nextInt(3) == 0
                        ? Write.newBuilder().setRemoveFromCart(line)
                        : Write.newBuilder().setAddToCart(line));
    }

    /** The next sales of another shard's checkouts. */
    Request delivery(int source, int sends, long timeMillis) {
        Parcel.Builder parcel = Parcel.newBuilder().setSource(source).setFirstSequence(delivered[source] + 1);
        for (int i = 0; i < sends; i++) {
            Entry.Builder sale = Entry.newBuilder()
                    .setTimeMs(timeMillis)
                    .setCounterparty(party(shopper()))
                    .setChange(random.nextInt(200, 40_000))
                    .setSerial(noise(12))
                    .addAllLines(lines());
            parcel.addSends(Notice.newBuilder()
                    .setTo(party(merchantOn(0)))
                    .setEntry(sale)
                    .build()
                    .toByteString());
        }
        delivered[source] += sends;
        return deliver(parcel.build());
    }

    /** The shard has lost so many of each other's last sales, which come again. */
    void takeBack(long sends) {
        Arrays.setAll(delivered, source -> delivered[source] - sends);
    }

    private Request write(Write.Builder write) {
        Key.Builder key = Key.newBuilder()
                .setText(Text.newBuilder().setUuid(noise(16)))
                .setFingerprint(noise(16))
                .setRequestId(Text.newBuilder().setBase64Url(noise(12)));
        return Request.newBuilder()
                .setOpeningCredit(OPENING_CREDIT)
                .setCommand(Command.newBuilder()
                        .setWrite(write.setOwner(party(shopper())).setKey(key)))
                .build();
    }

    private List<OrderLine> lines() {
        return Stream.generate(
                        () -> line("sku-" + random.nextInt(10_000), random.nextInt(1, 4), random.nextInt(100, 10_000)))
                .limit(2)
                .toList();
    }

    /** Rank r is chosen about as often as 1/r. */
    private String merchantOn(int shard) {
        List<String> ranked = merchants.get(shard);
        return ranked.get((int) Math.pow(ranked.size(), random.nextDouble()) - 1);
    }

    private ByteString noise(int bytes) {
        byte[] noise = new byte[bytes];
        random.nextBytes(noise);
        return ByteString.copyFrom(noise);
    }
}
