package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.about;
import static dev.tallowpay.store.state.Build.account;
import static dev.tallowpay.store.state.Build.cart;
import static dev.tallowpay.store.state.Build.cartLine;
import static dev.tallowpay.store.state.Build.changed;
import static dev.tallowpay.store.state.Build.fence;
import static dev.tallowpay.store.state.Build.idOf;
import static dev.tallowpay.store.state.Build.line;
import static dev.tallowpay.store.state.Build.lookUpKey;
import static dev.tallowpay.store.state.Build.order;
import static dev.tallowpay.store.state.Build.party;
import static dev.tallowpay.store.state.Build.payment;
import static dev.tallowpay.store.state.Build.products;
import static dev.tallowpay.store.state.Build.query;
import static dev.tallowpay.store.state.Build.reserveFor;
import static dev.tallowpay.store.state.Build.tick;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.OrderTerms;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.Adjustment;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.CartLine;
import dev.tallowpay.store.api.v4.Checkout;
import dev.tallowpay.store.api.v4.CloseKey;
import dev.tallowpay.store.api.v4.CreditQuery;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.EventsQuery;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.Overdue;
import dev.tallowpay.store.api.v4.ProductsQuery;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Reserve;
import dev.tallowpay.store.api.v4.Terms;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.model.ModelGroup;
import dev.tallowpay.store.requests.RequestChecks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;

/** Requests of every kind about a few owners, products and keys, so that they meet all the time. */
final class RandomRequests {
    static final long OPENING_CREDIT = 3_000;

    private static final List<String> SHOPPERS = List.of("shopper:a", "shopper:ab", "shopper:é", "shopper:d");
    private static final List<String> MERCHANTS = List.of("merchant:m", "merchant:mm", "merchant:n");
    private static final String OPERATOR = "operator:o";
    private static final List<String> OWNERS = Stream.of(SHOPPERS, MERCHANTS, List.of(OPERATOR, "loss:x"))
            .flatMap(List::stream)
            .toList();
    private static final List<String> SKUS = List.of("a", "ab", "\uFFFD", "\uD83C\uDF75", "x".repeat(300));

    private final Random random;
    private final List<Request> checkouts = new ArrayList<>();
    private final List<Request> followUps = new ArrayList<>();
    private final List<Request> written = new ArrayList<>();

    private final boolean offers;
    private final boolean endsAtOrders;

    /** Of the latest answer. */
    private long timeMs;

    RandomRequests(Random random) {
        this(random, KnownCommands.NEWEST_FORMAT);
    }

    /** Makes only what the format has. */
    RandomRequests(Random random, int format) {
        this.random = random;
        endsAtOrders = format == KnownCommands.NEWEST_FORMAT;
        offers = format >= KnownCommands.MARKET_FORMAT;
        newCheckout();
    }

    /** The subject of the owner whose shard must get it; any, for a tick. */
    static String ownerOf(Request request) {
        return ModelGroup.ownerOf(request).map(Names::subject).orElse(OPERATOR);
    }

    /** Lets later requests pay with a reservation, or fence it. */
    void observe(Request request, Answer answer) {
        timeMs = answer.getTimeMs();
        long id = answer.getReserved().getReservation();
        Reserve reserve = request.getCommand().getReserve();
        if (id != 0) {
            checkouts.stream()
                    .filter(checkout -> reserveFor(checkout).getCommand().equals(request.getCommand()))
                    .limit(1)
                    .forEach(checkout -> followUps.addAll(Collections.nCopies(
                            3,
                            changed(
                                    checkout,
                                    write -> write.getCheckoutBuilder().setReservation(id)))));
            followUps.add(fence(Overdue.Item.newBuilder()
                    .setMerchant(reserve.getMerchant())
                    .setShopper(reserve.getShopper())
                    .setKey(reserve.getKey().getText())
                    .setReservation(id)
                    .build()));
        }
    }

    Request write() {
        Request request = switch (random.nextInt(20)) {
            case 0, 1, 2 -> newCheckout();
            case 3, 4 -> reserveFor(random.nextInt(4) == 0 ? recent(checkouts) : newCheckout());
            case 5, 6, 7 -> followUps.isEmpty() ? tick() : recent(followUps);
            case 8, 9, 10, 11 -> afterSale();
            case 12 -> written.isEmpty() ? tick() : any(written);
            case 13 -> tick();
            case 16 ->
                offers && random.nextInt(3) == 0
                        ? keyed(OPERATOR, Write.newBuilder().setRevoke(party(any(OWNERS))))
                        : confinedTo(any(OWNERS));
            case 15 -> offers ? funding() : confinedTo(any(OWNERS));
            case 14 ->
                random.nextBoolean()
                        ? keyed(OPERATOR, payment(any(SHOPPERS), random.nextInt(2_000), "r"))
                        : keyed(
                                any(random.nextBoolean() ? SHOPPERS : MERCHANTS),
                                payment(OPERATOR, random.nextInt(400), ""));
            default -> confinedTo(any(OWNERS));
        };
        written.add(request);
        return request.toBuilder().setOpeningCredit(OPENING_CREDIT).build();
    }

    /** One that concerns no other owner. */
    Request confinedTo(String owner) {
        Write.Builder write = Write.newBuilder();
        int kind = random.nextInt(10);
        if (kind == 0) {
            write.setCloseKey(CloseKey.getDefaultInstance());
        } else if (kind == 1) {
            write.getRejectBuilder().setReason(Rejection.Reason.UNKNOWN_PRODUCT);
        } else if (party(owner).hasMerchant()) {
            editCatalog(write);
        } else if (party(owner).hasShopper()) {
            editCart(write);
        } else if (party(owner).hasOther()) {
            write.setBookLoss(random.nextInt(-9, 9));
        } else {
            write.getDeclineBuilder().setReason(Decline.Reason.TOTAL_DIFFERS).setTotal(kind);
        }
        return keyed(owner, write);
    }

    Request anyRead() {
        return readOf(any(OWNERS)).toBuilder().setOpeningCredit(OPENING_CREDIT).build();
    }

    Request readOf(String owner) {
        return switch (random.nextInt(9)) {
            case 0 -> account(owner);
            case 1 -> lookUpKey(owner, anyKey());
            case 2 -> query(about(owner).setOrder(orderOf(any(checkouts))));
            case 3 ->
                query(about(owner)
                        .setFindCredit(CreditQuery.newBuilder()
                                .setPayer(party(OPERATOR))
                                .setSerial(Names.serial(Names.text(anyKey())))));
            case 4 -> cart(owner);
            case 5 ->
                random.nextBoolean()
                        ? products(owner, random.nextBoolean() ? "" : any(SKUS), random.nextInt(5))
                        : query(about(owner)
                                .setProducts(ProductsQuery.newBuilder()
                                        .addSkus(any(SKUS))
                                        .addSkus(any(SKUS))));
            case 6 ->
                Request.newBuilder()
                        .setIfSettled(confinedTo(owner).getCommand().getWrite())
                        .build();
            default -> query(about(owner).setEvents(events()));
        };
    }

    private EventsQuery.Builder events() {
        EventsQuery.Builder events = EventsQuery.newBuilder()
                .setCursor(random.nextInt(1 << random.nextInt(6)))
                .setLimit(random.nextInt(1 << random.nextInt(9)))
                .setNewestFirst(random.nextBoolean())
                .setOrdersOnly(random.nextBoolean());
        return events.setMostOrders(endsAtOrders ? events.getLimit() % 4 : 0);
    }

    private void editCatalog(Write.Builder write) {
        switch (random.nextInt(7)) {
            case 0 -> write.setRemoveProduct(any(SKUS));
            case 1 -> write.getPutProductBuilder().setSku(any(SKUS)).setPrice(random.nextInt(1, 99));
            case 6 -> write.getChangePriceBuilder().setSku(any(SKUS)).setPrice(random.nextInt(1, 99));
            case 2, 3 ->
                write.getPutProductBuilder()
                        .setSku(any(SKUS))
                        .setPrice(7)
                        .setHoldS(1)
                        .setStock(random.nextInt(9));
            default -> write.getChangeStockBuilder().setSku(any(SKUS)).setChange(random.nextInt(-4, 5));
        }
    }

    private void editCart(Write.Builder write) {
        CartLine.Builder line =
                cartLine(any(SKUS)).setMerchant(idOf(any(MERCHANTS))).setQuantity(random.nextInt(3) * 4_000);
        switch (random.nextInt(4)) {
            case 0 -> write.setRemoveFromCart(line);
            case 1 -> write.setSetCartLine(line);
            default -> write.setAddToCart(line);
        }
    }

    private Request newCheckout() {
        Checkout.Builder checkout = Checkout.newBuilder()
                .setMerchant(idOf(any(MERCHANTS)))
                .setHoldS(random.nextInt(3))
                .setClearCart(random.nextInt(8) == 0)
                .setReference("r".repeat(random.nextInt(2)));
        for (int lines = random.nextInt(1, 3); lines > 0; lines--) {
            checkout.addLines(line(any(SKUS), random.nextInt(1, 3), random.nextInt(1, 100)));
        }
        checkout.setClearBought(offers && random.nextInt(4) == 0);
        if (offers && random.nextInt(3) > 0) {
            checkout.setTerms(termsFor(RequestChecks.totalOf(checkout.build())));
        }
        checkouts.add(keyed(any(SHOPPERS), Write.newBuilder().setCheckout(checkout)));
        return checkouts.getLast();
    }

    private Terms.Builder termsFor(long lines) {
        Terms.Builder terms = Terms.newBuilder()
                .setOperator(idOf(any(List.of(OPERATOR, "operator:p"))))
                .setTotal(lines)
                .setExpiresMs(timeMs + random.nextInt(4_000))
                .setCard(random.nextBoolean());
        for (int left = random.nextInt(3); left > 0; left--) {
            Adjustment adjustment = terms.addAdjustmentsBuilder()
                    .setKindValue(random.nextInt(3))
                    .setAmount(random.nextLong(terms.getTotal()))
                    .build();
            terms.setTotal(terms.getTotal() + OrderTerms.changeBy(adjustment));
        }
        return terms.setFee(random.nextInt(4) == 0 ? terms.getTotal() : random.nextLong(terms.getTotal()));
    }

    private Request funding() {
        Request sale = recent(checkouts.stream()
                .filter(checkout -> checkout.equals(checkouts.getFirst())
                        || checkout.getCommand()
                                .getWrite()
                                .getCheckout()
                                .getTerms()
                                .getCard())
                .toList());
        String merchant = sale.getCommand().getWrite().getCheckout().getMerchant();
        Write.Builder write = Write.newBuilder();
        if (random.nextInt(6) == 0) {
            write.getReferBuilder().setMerchant(merchant).setAmount(random.nextBoolean() ? 7 : StoreLimits.AMOUNT);
            return keyed(OPERATOR, write);
        }
        write.getFundBuilder()
                .setOrder(orderOf(sale))
                .setOperator(idOf(OPERATOR))
                .setReference("card");
        return keyed("merchant:" + merchant, write);
    }

    private Request afterSale() {
        Request sale = random.nextInt(3) == 0 ? any(checkouts) : recent(checkouts);
        Write.Builder write = Write.newBuilder();
        switch (random.nextInt(6)) {
            case 0 -> write.getCaptureBuilder().setOrder(orderOf(sale));
            case 1 -> write.getCaptureBuilder().setOrder(orderOf(sale)).setAmount(random.nextInt(150));
            case 2 -> write.setVoidHold(orderOf(sale));
            default -> write.getRefundBuilder().setOrder(orderOf(sale)).setAmount(random.nextInt(1, 50));
        }
        return keyed("merchant:" + sale.getCommand().getWrite().getCheckout().getMerchant(), write);
    }

    private static OrderId orderOf(Request checkout) {
        Write write = checkout.getCommand().getWrite();
        return order(Names.subject(write.getOwner()), Names.spell(write.getKey().getText()));
    }

    private Request keyed(String owner, Write.Builder write) {
        ByteString fingerprint =
                Names.serial(Names.text(HexFormat.of().formatHex(write.build().toByteArray())));
        return changed(
                Build.write(owner, anyKey(), write),
                keyed -> keyed.getKeyBuilder()
                        .setFingerprint(fingerprint)
                        .setRequestId(Names.text("r" + random.nextInt())));
    }

    /** About one in five has been used, and they come in each form of a text. */
    private String anyKey() {
        int number = random.nextInt(20 + written.size() / 2);
        return switch (number % 3) {
            case 0 -> "k" + number;
            case 1 -> new UUID(number, number).toString();
            default -> "base64url_" + (100_000 + number);
        };
    }

    private <T> T recent(List<T> choices) {
        return any(choices.subList(Math.max(0, choices.size() - 6), choices.size()));
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
