package dev.tallowpay.system;

import static dev.tallowpay.client.TallowpayClient.FROM_START;
import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.client.Call;
import dev.tallowpay.client.Messages.Adjustment;
import dev.tallowpay.client.Messages.Basket;
import dev.tallowpay.client.Messages.CartLine;
import dev.tallowpay.client.Messages.Event;
import dev.tallowpay.client.Messages.Item;
import dev.tallowpay.client.Messages.Offer;
import dev.tallowpay.client.Messages.OfferTerms;
import dev.tallowpay.client.Messages.OfferedCheckout;
import dev.tallowpay.client.Messages.Order;
import dev.tallowpay.client.Messages.Product;
import dev.tallowpay.client.Messages.Receipt;
import dev.tallowpay.client.Outcome;
import dev.tallowpay.client.Result;
import dev.tallowpay.client.TallowpayClient;
import dev.tallowpay.client.Write;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Offers and card orders on a real cluster of two shards, through the Java client. */
class MarketplaceTest extends CommandTest {
    private static final long CREDIT = 100_000;
    private static final String SIZES = "opening_credit: " + CREDIT + "\ngateway: 1\npricing: 1\nledger: 1\nstore: 6\n";
    private static final Basket TEA = new Basket("m", List.of(new Item("tea", 2)));
    private static final Basket TICKET = new Basket("m", List.of(new Item("ticket", 1)));
    private static final Duration BRIEFLY = Duration.ofSeconds(5);

    /** For 1,500 in all. */
    private static final OfferTerms TAXED = new OfferTerms("ann", TEA)
            .withTax(100)
            .withShipping(500)
            .withDiscount(100)
            .withFee(150);

    private record Callers(TestCluster running, TallowpayClient shop, TallowpayClient ann, TallowpayClient merchant) {
        Callers(TestCluster running) {
            this(running, as(running, "operator:shop"), as(running, "shopper:ann"), as(running, "merchant:m"));
        }

        Offer offer(OfferTerms terms) throws InterruptedException {
            return get(shop.makeOffer(terms));
        }
    }

    @Test
    void offersFixTheTermsAndPayOnce() throws Exception {
        Path topology = Files.writeString(dir.resolve("t.yaml"), SIZES);
        try (TestCluster running = TestCluster.up(dir.resolve("d"), topology.toString())) {
            Callers callers = new Callers(running);
            get(callers.merchant.setPrice("tea", 500));
            get(callers.merchant.putProduct(new Product("ticket", 900).withStock(2)));

            payAnOffer(callers);
            changeThePriceUnderAnOffer(callers);
            orderByCard(callers);
            letOffersExpire(callers);
            requireOffers(callers, topology);
            retireTheKey(callers);

            tallowpay("books", "--dir", dir.resolve("d")).ok();
        }
    }

    private static void payAnOffer(Callers callers) throws InterruptedException {
        Offer offer = callers.offer(TAXED);
        Write<Receipt> stray = callers.ann.checkout(offer).withKey("another");
        assertEnds(stray, Outcome.REFUSED, "invalid_header");
        assertEnds(as(callers.running, "shopper:bob").checkout(offer), Outcome.REFUSED, "invalid_offer");
        assertEnds(callers.ann.checkout(altered(offer)), Outcome.REFUSED, "invalid_offer");
        assertThat(get(callers.ann.lookUpKey(offer.id())).state()).isEqualTo("open");

        get(callers.ann.addToCart("m", "tea", 3));
        OfferedCheckout checkout = new OfferedCheckout(offer.id(), offer.offer())
                .withReference("no. 1")
                .clearingBought();

        Receipt receipt = get(callers.ann.checkout(checkout));

        assertThat(get(callers.ann.checkout(checkout))).isEqualTo(receipt);
        assertEnds(callers.ann.checkout(offer), Outcome.REFUSED, "key_reused");
        assertThat(get(callers.ann.cart()).items()).containsExactly(new CartLine("m", "tea", 1));
        assertEnds(callers.ann.checkout(altered(offer)), Outcome.REFUSED, "invalid_offer");
        assertThat(stray.close().outcome()).isEqualTo(Outcome.NOT_APPLIED);
        assertThat(callers.running.balance("shopper:ann")).isEqualTo(CREDIT - 1_500);
        Eventually.until("the credit", () -> callers.running.balance("merchant:m") == 1_350);
        get(callers.merchant.refund(receipt.orderId(), 500));
        Order order = get(callers.merchant.order(receipt.orderId()));
        assertThat(order.adjustments()).containsExactlyElementsOf(TAXED.adjustments());
        assertThat(order)
                .extracting(Order::reference, Order::total, Order::fee, Order::feeCaptured, Order::feeRefunded)
                .containsExactly("no. 1", 1_500L, 150L, 150L, 50L);
        Event paid = get(callers.ann.events(FROM_START, 1)).events().getFirst();
        assertThat(paid.adjustments()).contains(new Adjustment("shipping", 500));
        assertThat(paid.fee()).isEqualTo(150);

        Offer closed = callers.offer(TAXED);
        assertThat(get(callers.ann.closeKey(closed.id())).state()).isEqualTo("not_applied");
        assertEnds(callers.ann.checkout(closed), Outcome.NOT_APPLIED, "key_closed");
    }

    private static void changeThePriceUnderAnOffer(Callers callers) throws InterruptedException {
        get(callers.merchant.setPrice("cup", 300));
        OfferTerms terms = new OfferTerms("ann", new Basket("m", List.of(new Item("cup", 1)))).withDiscount(200);
        Offer offer = callers.offer(terms);
        get(callers.merchant.changePrice("cup", 100));
        Eventually.until(
                "the new price",
                () -> callers.shop.makeOffer(terms).sendAsync().join().value().isEmpty());

        assertEnds(callers.ann.checkout(offer), Outcome.NOT_APPLIED, "total_differs");
    }

    private static void orderByCard(Callers callers) throws InterruptedException {
        long before = callers.running.balance("shopper:ann");
        String id = get(callers.ann.checkout(
                        callers.offer(new OfferTerms("ann", TICKET).withFee(90).byCard())))
                .orderId();
        assertThat(get(callers.ann.order(id)))
                .extracting(Order::state, Order::total, Order::funding)
                .containsExactly("unfunded", 900L, "card");
        assertThat(get(callers.merchant.product("ticket")).stock()).isEqualTo(1);
        assertEnds(callers.merchant.fund(id, ""), Outcome.REFUSED, "forbidden");
        assertEnds(callers.shop.fund("none", ""), Outcome.REFUSED, "unknown_order");

        var funding = callers.shop.fund(id, "charge 1");

        assertThat(get(funding)).isEqualTo(get(funding));
        assertThat(get(callers.shop.lookUpKey(funding.key())).state()).isEqualTo("applied");
        assertEnds(callers.shop.fund(id, "charge 2"), Outcome.NOT_APPLIED, "hold_ended");
        assertThat(get(callers.merchant.order(id)).state()).isEqualTo("paid");
        assertThat(callers.running.balance("shopper:ann")).isEqualTo(before);
        Event debit = Eventually.get(
                "the operator's debit",
                () -> callers.shop.events(FROM_START, 100).sendAsync().join().orElseThrow().events().stream()
                        .filter(event -> event.type().equals("funding"))
                        .findAny());
        assertThat(debit).extracting(Event::change, Event::orderId).containsExactly(-900L, id);
    }

    private static void letOffersExpire(Callers callers) throws InterruptedException {
        Offer unused = callers.offer(TAXED.expiringIn(Duration.ofSeconds(1)));
        Offer used = callers.offer(new OfferTerms("ann", TICKET).byCard().expiringIn(BRIEFLY));
        Receipt receipt = get(callers.ann.checkout(used));
        assertThat(get(callers.ann.order(receipt.orderId())).expires()).isEqualTo(used.expires());

        Eventually.until("its unit", () -> stockOfTickets(callers).equals(Optional.of(1L)));

        assertThat(Instant.parse(used.expires())).isInThePast();
        assertEnds(callers.ann.checkout(unused), Outcome.NOT_APPLIED, "offer_expired");
        assertThat(get(callers.ann.checkout(used))).isEqualTo(receipt);
        assertEnds(callers.shop.fund(receipt.orderId(), ""), Outcome.NOT_APPLIED, "hold_ended");
        assertThat(get(callers.merchant.order(receipt.orderId())).state()).isEqualTo("expired");
    }

    private void requireOffers(Callers callers, Path topology) throws IOException, InterruptedException {
        Write<Receipt> earlier = callers.ann.checkout(TEA, 1_000);
        Receipt receipt = get(earlier);
        Write<Receipt> later = callers.ann.checkout(TEA, 1_000);

        tallowpay(
                        "apply",
                        "--dir",
                        dir.resolve("d"),
                        "--topology",
                        Files.writeString(topology, SIZES + "offers: required"))
                .ok();

        assertEnds(later, Outcome.REFUSED, "offer_required");
        assertThat(get(earlier)).isEqualTo(receipt);
        assertThat(get(callers.ann.checkout(callers.offer(TAXED))).total()).isEqualTo(1_500);
        tallowpay(
                        "apply",
                        "--dir",
                        dir.resolve("d"),
                        "--topology",
                        Files.writeString(topology, SIZES + "offers: optional"))
                .ok();
        assertThat(get(later).total()).isEqualTo(1_000);
    }

    private void retireTheKey(Callers callers) throws InterruptedException {
        Offer paid = callers.offer(TAXED);
        Offer unpaid = callers.offer(TAXED);
        tallowpay("rotate", "--dir", dir.resolve("d"), "token").ok();
        Receipt receipt = get(callers.ann.checkout(paid));
        Offer newer = callers.offer(TAXED);

        tallowpay("rotate", "--dir", dir.resolve("d"), "token", "--retire").ok();

        TallowpayClient ann = as(callers.running, "shopper:ann");
        assertThat(get(ann.checkout(paid))).isEqualTo(receipt);
        assertEnds(ann.checkout(unpaid), Outcome.REFUSED, "invalid_offer");
        assertThat(get(ann.checkout(newer)).total()).isEqualTo(1_500);
    }

    private static Optional<Long> stockOfTickets(Callers callers) {
        return callers.merchant.product("ticket").sendAsync().join().value().map(Product::stock);
    }

    private static Offer altered(Offer offer) {
        return new Offer(offer.id(), offer.offer() + "A", offer.total(), offer.expires(), offer.items());
    }

    private static TallowpayClient as(TestCluster running, String subject) {
        return new TallowpayClient(
                Clients.settings(running.control(), subject, running.control().slots(Tier.GATEWAY)));
    }

    private static <T> T get(Call<T> call) throws InterruptedException {
        return call.send().orElseThrow();
    }

    private static void assertEnds(Call<?> call, Outcome outcome, String code) throws InterruptedException {
        Result<?> result = call.send();
        assertThat(result.outcome()).as("%s", result).isEqualTo(outcome);
        assertThat(result.problem().orElseThrow().code()).isEqualTo(code);
    }
}
