package dev.tallowpay.client;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the API takes and returns. Money is whole minor units; times are ISO 8601, in UTC. */
public final class Messages {
    private Messages() {}

    public record Item(String sku, long quantity) {}

    /** Products of one merchant, to be quoted or paid for. */
    public record Basket(String merchant, List<Item> items) {}

    public record Price(String sku, long price, String requestId) {}

    /**
     * A product as its merchant sees it.
     *
     * @param stock the units that are neither sold nor reserved; null if it is unlimited
     * @param holdS for how many seconds its orders are held; null if they are paid at once
     */
    public record Product(
            String sku,
            long price,
            @Nullable Long stock,
            @Nullable Long holdS) {
        public Product(String sku, long price) {
            this(sku, price, null, null);
        }

        public Product withStock(long units) {
            return new Product(sku, price, units, holdS);
        }

        public Product withHold(Duration hold) {
            return new Product(sku, price, stock, hold.toSeconds());
        }
    }

    /**
     * A product as anybody sees it.
     *
     * @param holdS for how many seconds its orders are held; null if they are paid at once
     */
    public record ShownProduct(
            String merchant,
            String sku,
            long price,
            boolean soldOut,
            @Nullable Long holdS) {}

    /** A page, in the order of the SKUs' bytes. */
    public record Products(List<Product> products, String next, boolean more) {}

    public record Stock(String sku, long stock, String requestId) {}

    /**
     * A checkout with all its options.
     *
     * @param reference your own text of up to 128 bytes, which both parties see; empty for none
     * @param clearCart whether the step that pays also empties the whole cart
     * @param clearBought whether it takes just the units that are bought out of the cart
     */
    public record Checkout(
            Basket basket, long expectedTotal, String reference, boolean clearCart, boolean clearBought) {
        public Checkout(Basket basket, long expectedTotal, String reference, boolean clearCart) {
            this(basket, expectedTotal, reference, clearCart, false);
        }

        public Checkout(Basket basket, long expectedTotal) {
            this(basket, expectedTotal, "", false);
        }

        public Checkout withReference(String text) {
            return new Checkout(basket, expectedTotal, text, clearCart, clearBought);
        }

        public Checkout clearingCart() {
            return new Checkout(basket, expectedTotal, reference, true);
        }

        public Checkout clearingBought() {
            return new Checkout(basket, expectedTotal, reference, false, true);
        }
    }

    /**
     * What an offer adds to its lines, or takes off.
     *
     * @param kind "tax", "shipping" or "discount"
     * @param amount positive, for a discount too
     */
    public record Adjustment(String kind, long amount) {}

    /**
     * What an operator fixes for one shopper's checkout.
     *
     * @param fee the operator's part of the total
     * @param funding "balance", or "card" for an order that the operator will {@linkplain TallowpayClient#fund fund}
     * @param expiresInS null for 900
     */
    public record OfferTerms(
            String shopper,
            String merchant,
            List<Item> items,
            List<Adjustment> adjustments,
            long fee,
            String funding,
            @Nullable Long expiresInS) {
        public OfferTerms(String shopper, Basket basket) {
            this(shopper, basket.merchant(), basket.items(), List.of(), 0, "balance", null);
        }

        public OfferTerms withTax(long amount) {
            return with(new Adjustment("tax", amount));
        }

        public OfferTerms withShipping(long amount) {
            return with(new Adjustment("shipping", amount));
        }

        public OfferTerms withDiscount(long amount) {
            return with(new Adjustment("discount", amount));
        }

        public OfferTerms withFee(long amount) {
            return new OfferTerms(shopper, merchant, items, adjustments, amount, funding, expiresInS);
        }

        public OfferTerms byCard() {
            return new OfferTerms(shopper, merchant, items, adjustments, fee, "card", expiresInS);
        }

        public OfferTerms expiringIn(Duration time) {
            return new OfferTerms(shopper, merchant, items, adjustments, fee, funding, time.toSeconds());
        }

        private OfferTerms with(Adjustment another) {
            List<Adjustment> all =
                    Stream.concat(adjustments.stream(), Stream.of(another)).toList();
            return new OfferTerms(shopper, merchant, items, all, fee, funding, expiresInS);
        }
    }

    /** Its shopper needs {@code id} and {@code offer} to pay. */
    public record Offer(String id, String offer, long total, String expires, List<QuotedItem> items) {}

    /** An {@link Offer}'s id and text, with the options of a {@link Checkout}. */
    public record OfferedCheckout(String id, String offer, String reference, boolean clearCart, boolean clearBought) {
        public OfferedCheckout(String id, String offer) {
            this(id, offer, "", false, false);
        }

        public OfferedCheckout withReference(String text) {
            return new OfferedCheckout(id, offer, text, clearCart, clearBought);
        }

        public OfferedCheckout clearingCart() {
            return new OfferedCheckout(id, offer, reference, true, false);
        }

        public OfferedCheckout clearingBought() {
            return new OfferedCheckout(id, offer, reference, false, true);
        }
    }

    public record Funded(String orderId, String requestId) {}

    public record QuotedItem(String sku, long quantity, long price) {}

    public record Quote(long total, List<QuotedItem> items) {}

    public record CartLine(String merchant, String sku, long quantity) {}

    public record CartAddition(String merchant, String sku, long added, String requestId) {}

    public record Cart(List<CartLine> items) {}

    public record Receipt(String orderId, long total, String requestId) {}

    /**
     * Money that has gone back to a shopper.
     *
     * @param creditLost whether it went with lost history, and will never arrive
     */
    public record Refund(String orderId, long amount, String requestId, Boolean creditLost) {
        public Refund {
            creditLost = Objects.requireNonNullElse(creditLost, false);
        }

        public Refund(String orderId, long amount, String requestId) {
            this(orderId, amount, requestId, false);
        }
    }

    /**
     * The end of a caller's tokens.
     *
     * @param lost whether it went with lost history. If so, revoke again under a new key
     */
    public record Revoked(String subject, String requestId, Boolean lost) {
        public Revoked {
            lost = Objects.requireNonNullElse(lost, false);
        }
    }

    /**
     * A shopper's credit.
     *
     * @param creditLost whether it went with lost history, and will never arrive. If so, top up again under a new key
     */
    public record TopUp(String shopper, long amount, String requestId, Boolean creditLost) {
        public TopUp {
            creditLost = Objects.requireNonNullElse(creditLost, false);
        }

        public TopUp(String shopper, long amount, String requestId) {
            this(shopper, amount, requestId, false);
        }
    }

    public record Payout(String operator, long amount, String requestId) {}

    public record Capture(String orderId, long amount, String requestId) {}

    public record Voided(String orderId, String requestId) {}

    /**
     * The caller's money.
     *
     * @param held the sum of a merchant's held orders, which is not part of its balance; null if there are none
     */
    public record Account(long balance, @Nullable Long held) {}

    /** The id by which top-ups and baskets name a caller who has signed in at a provider. Null for any other. */
    public record AccountId(@Nullable String id) {}

    /**
     * An order as it is now.
     *
     * @param items empty for an order from before version 0.5.0
     * @param state "paid", "held", "unfunded", "voided" or "expired"
     * @param captured what the merchant has had, and so the most that it can refund
     * @param expires null unless it is held or unfunded
     * @param adjustments null unless it had an offer, and so are the rest
     * @param feeCaptured the operator's part of {@code captured}
     * @param feeRefunded its part of {@code refunded}
     */
    public record Order(
            String orderId,
            String shopper,
            String merchant,
            long total,
            String time,
            List<QuotedItem> items,
            @Nullable String reference,
            String state,
            long captured,
            long refunded,
            @Nullable String expires,
            @Nullable List<Adjustment> adjustments,
            @Nullable Long fee,
            @Nullable String funding,
            @Nullable Long feeCaptured,
            @Nullable Long feeRefunded) {}

    /** A page. Pass {@code next} for the following page, or, if the oldest came first, to poll once there is no more. */
    public record Orders(List<Order> orders, String next, boolean more) {}

    /**
     * One movement of the caller's money.
     *
     * @param type {@code order}, {@code refund}, {@code top_up}, {@code payout}, {@code capture}, {@code void}, {@code expiry},
     *     {@code funding} or "fees"
     * @param feeChange for a merchant: what went to the operator in place of its balance, or came back from there
     * @param adjustments null unless it is an order with an offer, and so are the rest
     */
    public record Event(
            long sequence,
            String type,
            long change,
            String counterparty,
            @Nullable String orderId,
            String time,
            @Nullable String reference,
            @Nullable Long heldChange,
            @Nullable Long feeChange,
            @Nullable List<Adjustment> adjustments,
            @Nullable Long fee,
            @Nullable String funding) {}

    /**
     * A page, oldest first. Pass {@code next} for the following page, or to poll once there is no more.
     *
     * @param completeThrough no event after this page has an earlier time
     */
    public record Events(List<Event> events, String next, boolean more, String completeThrough) {}

    /**
     * An {@link Event} of an order, as its merchant has it.
     *
     * @param id the same whenever the event comes again, and no other's
     * @param total null unless its type is {@code order}, and so are the items
     */
    public record FeedEvent(
            String id,
            String merchant,
            long sequence,
            String type,
            long change,
            String counterparty,
            String orderId,
            String time,
            @Nullable Long total,
            @Nullable List<QuotedItem> items,
            @Nullable String reference,
            @Nullable Long heldChange,
            @Nullable Long feeChange,
            @Nullable List<Adjustment> adjustments,
            @Nullable Long fee,
            @Nullable String funding) {}

    /** It may be empty although there is more. Store {@code next} once its events are dealt with. */
    public record FeedPage(List<FeedEvent> events, String next, boolean more) {}

    /**
     * The fate of a key.
     *
     * @param state {@code applied}, {@code not_applied} or {@code open}
     */
    public record KeyState(String state, @Nullable String requestId) {}

    /**
     * Why a call was not applied.
     *
     * @param status 0 if there was no answer
     * @param code the API's name for the problem; {@code no_answer} if there was none, {@code
     *     unreadable_answer} if it was not the API's, {@code no_token} if the token supplier threw, and {@code
     *     other_account} if it gave a token of another account than before
     * @param detail for people; empty if a proxy gave none
     * @param total for {@code total_differs}, the total at the prices of that moment
     * @param sku for {@code out_of_stock}, the product
     */
    public record Problem(
            int status,
            String code,
            String detail,
            @Nullable Long total,
            @Nullable String sku) {
        public Problem(int status, String code, String detail, @Nullable Long total) {
            this(status, code, detail, total, null);
        }

        public Problem {
            detail = Objects.requireNonNullElse(detail, "");
        }
    }
}
