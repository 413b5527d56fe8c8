package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.AcceptLoss;
import dev.tallowpay.store.api.Deliver;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Probe;
import dev.tallowpay.store.api.Pull;
import dev.tallowpay.store.api.Receipt;
import dev.tallowpay.store.api.Receipts;
import dev.tallowpay.store.api.Referrals;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.Tail;
import dev.tallowpay.store.api.v4.Account;
import dev.tallowpay.store.api.v4.CartLine;
import dev.tallowpay.store.api.v4.CloseKey;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.EventsQuery;
import dev.tallowpay.store.api.v4.Fence;
import dev.tallowpay.store.api.v4.Fund;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.Move;
import dev.tallowpay.store.api.v4.MoveStep;
import dev.tallowpay.store.api.v4.Nothing;
import dev.tallowpay.store.api.v4.Notice;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.OrderLine;
import dev.tallowpay.store.api.v4.Overdue;
import dev.tallowpay.store.api.v4.OverdueQuery;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Product;
import dev.tallowpay.store.api.v4.ProductsQuery;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Refund;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Reserve;
import dev.tallowpay.store.api.v4.Seal;
import dev.tallowpay.store.api.v4.Shipment;
import dev.tallowpay.store.api.v4.ShipmentReceipt;
import dev.tallowpay.store.api.v4.Terms;
import dev.tallowpay.store.api.v4.Tick;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.requests.RequestChecks;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Short ways to write the store's requests. Owners are given by their subjects. */
public final class Build {
    /** What every shopper begins with. */
    public static final long OPENING_CREDIT = StoreLimits.AMOUNT;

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

    public static String idOf(String subject) {
        return subject.substring(subject.indexOf(':') + 1);
    }

    public static Party party(String subject) {
        return Stream.of(Names.shopper(idOf(subject)), Names.merchant(idOf(subject)), Names.operator(idOf(subject)))
                .filter(party -> Names.subject(party).equals(subject))
                .findAny()
                .orElse(Party.newBuilder().setOther(subject).build());
    }

    public static Request command(Command.Builder command) {
        return Request.newBuilder()
                .setOpeningCredit(OPENING_CREDIT)
                .setCommand(command)
                .build();
    }

    public static Key key(String key) {
        return Key.newBuilder()
                .setText(Names.text(key))
                .setFingerprint(text("same"))
                .setRequestId(Names.text("first"))
                .build();
    }

    public static Request write(String owner, String key, Write.Builder write) {
        return command(
                Command.newBuilder().setWrite(write.setOwner(party(owner)).setKey(key(key))));
    }

    /** A checkout, top-up or payout, as the roles allow. Its reference is its key. */
    public static Request transfer(String payer, String key, String payee, long amount) {
        return write(payer, key, payment(payee, amount, key));
    }

    public static Write.Builder payment(String payee, long amount, String reference) {
        Write.Builder write = Write.newBuilder();
        switch (party(payee).getRoleCase()) {
            case MERCHANT ->
                write.getCheckoutBuilder()
                        .setMerchant(idOf(payee))
                        .addLines(line("tea", 1, amount))
                        .setReference(reference);
            case SHOPPER ->
                write.getTopUpBuilder()
                        .setShopper(idOf(payee))
                        .setAmount(amount)
                        .setReference(reference);
            default ->
                write.getPayoutBuilder()
                        .setOperator(idOf(payee))
                        .setAmount(amount)
                        .setReference(reference);
        }
        return write;
    }

    /** The checkout with an offer of the operator "o", which adjusts nothing, and never expires. */
    public static Request offered(Request checkout, long fee, Consumer<Terms.Builder> change) {
        return changed(
                checkout,
                write -> change.accept(write.getCheckoutBuilder()
                        .setTerms(Terms.newBuilder()
                                .setOperator("o")
                                .setTotal(RequestChecks.totalOf(write.getCheckout()))
                                .setFee(fee)
                                .setExpiresMs(1L << 46))
                        .getTermsBuilder()));
    }

    /** The second of its two writes. */
    public static Request fund(String merchant, String operator, String key, OrderId order) {
        return write(
                merchant,
                Names.spell(Referrals.keyAtMerchant(idOf(operator), Names.text(key))),
                Write.newBuilder().setFund(Fund.newBuilder().setOrder(order).setOperator(idOf(operator))));
    }

    public static OrderLine line(String sku, int quantity, long price) {
        return OrderLine.newBuilder()
                .setSku(sku)
                .setQuantity(quantity)
                .setPrice(price)
                .build();
    }

    public static OrderId order(String shopper, String key) {
        return OrderId.newBuilder()
                .setShopper(idOf(shopper))
                .setSerial(Names.serial(Names.text(key)))
                .build();
    }

    public static Request refund(String merchant, String key, OrderId order, long amount) {
        return write(
                merchant,
                key,
                Write.newBuilder().setRefund(Refund.newBuilder().setOrder(order).setAmount(amount)));
    }

    public static Request addToCart(String shopper, String key, String sku) {
        return write(shopper, key, Write.newBuilder().setAddToCart(cartLine(sku)));
    }

    public static Request removeFromCart(String shopper, String key, String sku) {
        return write(shopper, key, Write.newBuilder().setRemoveFromCart(cartLine(sku)));
    }

    public static CartLine.Builder cartLine(String sku) {
        return CartLine.newBuilder().setMerchant("m").setSku(sku).setQuantity(1);
    }

    public static Request putProduct(String merchant, String key, String sku, long price) {
        return write(
                merchant,
                key,
                Write.newBuilder()
                        .setPutProduct(Product.newBuilder().setSku(sku).setPrice(price)));
    }

    public static Request removeProduct(String merchant, String key, String sku) {
        return write(merchant, key, Write.newBuilder().setRemoveProduct(sku));
    }

    public static Request closeKey(String owner, String key) {
        return write(owner, key, Write.newBuilder().setCloseKey(CloseKey.getDefaultInstance()));
    }

    public static Request decline(String owner, String key) {
        return write(
                owner,
                key,
                Write.newBuilder().setDecline(Decline.newBuilder().setReason(Decline.Reason.TOTAL_DIFFERS)));
    }

    public static Request tick() {
        return command(Command.newBuilder().setTick(Tick.getDefaultInstance()));
    }

    public static Request seal() {
        return command(Command.newBuilder().setSeal(Seal.getDefaultInstance()));
    }

    public static Request acceptLoss() {
        return Request.newBuilder()
                .setCommand(Command.newBuilder().setAcceptLoss(AcceptLoss.getDefaultInstance()))
                .build();
    }

    public static Request probe(Probe probe) {
        return command(Command.newBuilder().setProbe(probe));
    }

    public static Request query(Query.Builder query) {
        return Request.newBuilder()
                .setOpeningCredit(OPENING_CREDIT)
                .setQuery(query)
                .build();
    }

    public static Query.Builder about(String owner) {
        return Query.newBuilder().setOwner(party(owner));
    }

    public static Request lookUpKey(String owner, String key) {
        return query(about(owner).setLookUpKey(Names.text(key)));
    }

    public static Request account(String owner) {
        return query(about(owner).setAccount(Nothing.getDefaultInstance()));
    }

    /** Without the opening credit, and with what is held. */
    public static long gainOf(String owner, Account account) {
        return account.getBalance() + account.getHeld() - (party(owner).hasShopper() ? OPENING_CREDIT : 0);
    }

    public static Request cart(String owner) {
        return query(about(owner).setCart(Nothing.getDefaultInstance()));
    }

    public static Request events(String owner, long after, int limit) {
        return query(
                about(owner).setEvents(EventsQuery.newBuilder().setCursor(after).setLimit(limit)));
    }

    public static Request products(String merchant, String after, int limit) {
        return query(about(merchant)
                .setProducts(ProductsQuery.newBuilder().setAfter(after).setLimit(limit)));
    }

    public static Request overdue() {
        return query(Query.newBuilder().setOverdue(OverdueQuery.newBuilder().setLimit(StoreLimits.PAGE_ITEMS)));
    }

    public static Request fence(Overdue.Item item) {
        return command(Command.newBuilder()
                .setFence(Fence.newBuilder()
                        .setMerchant(item.getMerchant())
                        .setShopper(item.getShopper())
                        .setKey(item.getKey())
                        .setReservation(item.getReservation())));
    }

    public static Request reserveFor(Request checkout) {
        Write write = checkout.getCommand().getWrite();
        return command(Command.newBuilder()
                .setReserve(Reserve.newBuilder()
                        .setMerchant(write.getCheckout().getMerchant())
                        .setShopper(write.getOwner().getShopper())
                        .setKey(write.getKey())
                        .addAllLines(write.getCheckout().getLinesList())));
    }

    public static Request changed(Request write, Consumer<Write.Builder> change) {
        Request.Builder request = write.toBuilder();
        change.accept(request.getCommandBuilder().getWriteBuilder());
        return request.build();
    }

    public static Request tail(long after, int limit) {
        return query(
                Query.newBuilder().setTail(Tail.newBuilder().setAfter(after).setLimit(limit)));
    }

    public static Request pull(int leaseMillis) {
        return pull(Pull.newBuilder().setLeaseMillis(leaseMillis));
    }

    public static Request pull(Pull.Builder pull) {
        return query(Query.newBuilder().setPull(pull));
    }

    /** A top-up of one unit. */
    public static Notice credit(String shopper) {
        return Notice.newBuilder()
                .setTo(party(shopper))
                .setEntry(Entry.newBuilder()
                        .setKind(Entry.Kind.TOP_UP)
                        .setCounterparty(Names.operator("o"))
                        .setChange(1)
                        .setSerial(Names.serial(Names.text("k"))))
                .build();
    }

    public static Request deliver(Parcel parcel) {
        return command(Command.newBuilder().setDeliver(Deliver.newBuilder().addParcels(parcel)));
    }

    public static Request acknowledge(List<Receipt> receipts) {
        return command(Command.newBuilder().setAcknowledge(Receipts.newBuilder().addAllReceipts(receipts)));
    }

    /** What the destination would give for a whole parcel. */
    public static Receipt receiptFor(Parcel parcel) {
        return Receipt.newBuilder()
                .setSource(parcel.getSource())
                .setDestination(parcel.getDestination())
                .setThroughSequence(parcel.getFirstSequence() + parcel.getSendsCount() - 1)
                .build();
    }

    public static Request step(Move move) {
        return command(Command.newBuilder().setMove(MoveStep.newBuilder().setGive(move)));
    }

    public static Request step(ShipmentReceipt receipt) {
        return command(Command.newBuilder().setMove(MoveStep.newBuilder().setAdvance(receipt)));
    }

    public static Request step(Shipment shipment) {
        return command(Command.newBuilder().setMove(MoveStep.newBuilder().setTake(shipment)));
    }
}
