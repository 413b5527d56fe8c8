package dev.tallowpay.domain;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Adjustment;
import dev.tallowpay.store.api.v4.Terms;
import org.jspecify.annotations.Nullable;

/** Holds values against {@link Limits}, and remembers the first fault. */
public final class Checks {
    private @Nullable String fault;

    public @Nullable String fault() {
        return fault;
    }

    Checks id(String field, String value) {
        return text(field, value, Limits.MAX_ID_BYTES);
    }

    Checks orderId(String value) {
        return text("order_id", value, Limits.MAX_ORDER_ID_BYTES);
    }

    Checks sku(String value) {
        return text("sku", value, Limits.MAX_SKU_BYTES);
    }

    Checks amount(String field, long value) {
        return range(field, value, 1, Limits.MAX_AMOUNT);
    }

    Checks quantity(long value) {
        return range("quantity", value, 1, Limits.MAX_QUANTITY);
    }

    Checks product(CartLine line) {
        return id("merchant", line.getMerchant()).sku(line.getSku());
    }

    Checks product(ProductRef product) {
        return sku(product.getSku());
    }

    Checks addition(CartLine line) {
        return product(line).quantity(line.getQuantity());
    }

    Checks subject(String subject) {
        Party party = Party.of(subject);
        return party == null
                ? fail("the subject must be shopper:ID, merchant:ID or operator:ID")
                : id("the subject's id", party.id(subject));
    }

    Checks basket(Basket basket) {
        id("merchant", basket.getMerchant()).lines(basket.getItemsCount());
        for (Item item : basket.getItemsList()) {
            sku(item.getSku()).quantity(item.getQuantity());
        }
        return this;
    }

    /** With {@link #item} for each line, the same for a basket whose texts are in UTF-8. */
    public Checks basket(Span merchant, int lines) {
        return text("merchant", merchant, Limits.MAX_ID_BYTES).lines(lines);
    }

    public Checks item(Span sku, long quantity) {
        return text("sku", sku, Limits.MAX_SKU_BYTES).quantity(quantity);
    }

    private Checks lines(int count) {
        return range("the number of items", count, 1, Limits.MAX_LINES);
    }

    public Checks total(long expected) {
        return amount("expected_total", expected);
    }

    public Checks reference(Span value) {
        return value.length() == 0 ? this : text("reference", value, Limits.MAX_REFERENCE_BYTES);
    }

    Checks line(CartLine line) {
        return product(line).range("quantity", line.getQuantity(), 0, Limits.MAX_QUANTITY);
    }

    Checks terms(SetPrice product) {
        sku(product.getSku())
                .amount("price", product.getPrice())
                .range("stock", product.getStock(), 0, Limits.MAX_STOCK);
        return product.hasHoldS() ? range("hold_s", product.getHoldS(), 1, Limits.MAX_HOLD_SECONDS) : this;
    }

    Checks change(StockChange change) {
        if (change.hasPrice()) {
            return sku(change.getSku())
                    .amount("price", change.getPrice())
                    .range("hold_s", change.getHoldS(), 0, Limits.MAX_HOLD_SECONDS);
        }
        return sku(change.getSku()).range("change", change.getChange(), -Limits.MAX_STOCK, Limits.MAX_STOCK);
    }

    Checks checkout(Checkout checkout) {
        if (checkout.getOffer().isEmpty()) {
            basket(checkout.getBasket()).total(checkout.getExpectedTotal());
        }
        return reference(checkout.getReference());
    }

    Checks offer(SignedOffer offer) {
        Terms terms = offer.getTerms();
        id("shopper", offer.getShopper())
                .basket(offer.getBasket())
                .range("fee", terms.getFee(), 0, Limits.MAX_AMOUNT)
                .range("the number of adjustments", terms.getAdjustmentsCount(), 0, Limits.MAX_ADJUSTMENTS);
        for (Adjustment adjustment : terms.getAdjustmentsList()) {
            amount("an adjustment's amount", adjustment.getAmount());
        }
        return this;
    }

    Checks order(OrderRef order) {
        return orderId(order.getOrderId());
    }

    Checks capture(Capture capture) {
        return orderId(capture.getOrderId()).amount("amount", capture.getAmount());
    }

    Checks funding(Funding funding) {
        return orderId(funding.getOrderId()).reference(funding.getReference());
    }

    Checks refund(Refund refund) {
        return orderId(refund.getOrderId()).amount("amount", refund.getAmount()).reference(refund.getReference());
    }

    Checks topUp(TopUp topUp) {
        return id("shopper", topUp.getShopper())
                .amount("amount", topUp.getAmount())
                .reference(topUp.getReference());
    }

    Checks payout(Payout payout) {
        if (Party.of(payout.getOperator()) != null) {
            // No call could bring the money back from the account of that name.
            return fail("operator must be an id without its token's prefix, such as bank for operator:bank");
        }
        return id("operator", payout.getOperator())
                .amount("amount", payout.getAmount())
                .reference(payout.getReference());
    }

    Checks page(Page page) {
        return range("after", page.getAfter(), 0, 1L << 53).limit(page.getLimit());
    }

    Checks page(ProductPage page) {
        return limit(page.getLimit());
    }

    private Checks limit(int value) {
        return range("limit", value, 1, Limits.MAX_PAGE);
    }

    private Checks reference(String value) {
        return value.isEmpty() ? this : text("reference", value, Limits.MAX_REFERENCE_BYTES);
    }

    private Checks range(String field, long value, long min, long max) {
        return value >= min && value <= max ? this : fail(field + " must be from " + min + " to " + max);
    }

    /**
     * Row names use the zero byte as a separator, and UTF-8 would turn half a surrogate pair into
     * "?": either would let two names mean one thing.
     */
    private Checks text(String field, String value, int maxBytes) {
        int bytes = 0;
        while (bytes < value.length() && value.charAt(bytes) >= ' ' && value.charAt(bytes) <= '~') {
            bytes++;
        }
        for (int at = bytes; at < value.length(); ) {
            int c = value.codePointAt(at);
            if (Character.isISOControl(c) || (c >= Character.MIN_SURROGATE && c <= Character.MAX_SURROGATE)) {
                return fail(field + " must be text without control characters");
            }
            bytes += c < 0x80 ? 1 : c < 0x800 ? 2 : c < 0x10000 ? 3 : 4;
            at += Character.charCount(c);
        }
        return bytes >= 1 && bytes <= maxBytes ? this : fail(field + " must be 1 to " + maxBytes + " bytes long");
    }

    private Checks text(String field, Span value, int maxBytes) {
        byte[] bytes = value.array();
        int unprintable = 0;
        for (int at = value.offset(); at < value.offset() + value.length(); at++) {
            unprintable |= (bytes[at] - ' ') | ('~' - bytes[at]);
        }
        boolean surelyGood = unprintable >= 0 && value.length() >= 1 && value.length() <= maxBytes;
        return surelyGood ? this : text(field, value.text(), maxBytes);
    }

    private Checks fail(String message) {
        if (fault == null) {
            fault = message;
        }
        return this;
    }
}
