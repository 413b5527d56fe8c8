package dev.tallowpay.harness.history;

import dev.tallowpay.rpc.Tier;
import java.util.Locale;

/** What a caller asks for. Histories store the ordinal, so new kinds go at the end. */
public enum Kind {
    CHECKOUT(true, Tier.PRICING, Tier.LEDGER, Tier.STORE),
    QUOTE(false, Tier.PRICING),
    CART_ADD(true, Tier.PRICING, Tier.STORE),
    CART_REMOVE(true, Tier.PRICING, Tier.STORE),
    CART_READ(false, Tier.PRICING, Tier.STORE),
    /** A shopper reads their balance. */
    BALANCE(false, Tier.PRICING, Tier.LEDGER, Tier.STORE),
    /** A merchant reads a page of orders. */
    ORDERS(false, Tier.PRICING, Tier.LEDGER, Tier.STORE),
    /** A merchant reads a page of events. */
    EVENTS(false, Tier.PRICING, Tier.LEDGER, Tier.STORE),
    REFUND(true, Tier.PRICING, Tier.LEDGER, Tier.STORE),
    TOP_UP(true, Tier.PRICING, Tier.LEDGER, Tier.STORE),
    PRICE_CHANGE(true, Tier.PRICING, Tier.STORE),
    /** A person asks what became of a key. */
    KEY_POLL(false, Tier.PRICING, Tier.LEDGER, Tier.STORE),
    /** A shopper buys a unit of the {@link Sale}. A history has it as a checkout. */
    LIMITED_CHECKOUT(true, Tier.PRICING, Tier.LEDGER, Tier.STORE),
    CAPTURE(true, Tier.PRICING, Tier.LEDGER, Tier.STORE),
    VOID(true, Tier.PRICING, Tier.LEDGER, Tier.STORE),
    /** The end of a hold that nobody asked for. It is only ever an event. */
    EXPIRY(false),
    /** A shopper hands money to an operator. */
    PAYOUT(true, Tier.PRICING, Tier.LEDGER, Tier.STORE),
    /** A merchant adds units to its sale. */
    RESTOCK(true, Tier.PRICING, Tier.STORE),
    CART_SET(true, Tier.PRICING, Tier.STORE),
    /** Either party reads an order by its id. */
    ORDER_READ(false, Tier.PRICING, Tier.LEDGER, Tier.STORE),
    NEWEST_ORDERS(false, Tier.PRICING, Tier.LEDGER, Tier.STORE),
    /** A merchant reads a page of events, and waits a little if there are none. */
    EVENT_WAIT(false, Tier.PRICING, Tier.LEDGER, Tier.STORE),
    /** A merchant reads a page of its products, or one of them. */
    PRODUCTS(false, Tier.PRICING, Tier.STORE),
    /** A merchant adds a product that nobody buys. In a mix it stands for all of that product's life: see the next two. */
    NEW_PRODUCT(true, Tier.PRICING, Tier.STORE),
    /** Its merchant reads such a product, before its removal and after. The amount is its price, or 0 if it must be gone. */
    PRODUCT_READ(false, Tier.PRICING, Tier.STORE),
    PRODUCT_REMOVAL(true, Tier.PRICING, Tier.STORE),
    /** The marketplace makes an offer for a basket. In a mix it also stands for the checkout that follows. */
    OFFER(false, Tier.PRICING),
    /** The same for a unit of the {@link Sale}, by card, and with its funding. A history has it as an offer. */
    CARD_OFFER(false, Tier.PRICING),
    /** The marketplace pays for a card order. */
    FUND(true, Tier.PRICING, Tier.LEDGER, Tier.STORE),
    /** A merchant's fees reach the marketplace. It is only ever an event. */
    FEES(false),
    /** A shopper pays an offer that the generator has signed itself, to measure that step alone. A history has it as a checkout. */
    OFFERED_CHECKOUT(true, Tier.PRICING, Tier.LEDGER, Tier.STORE);

    private static final Kind[] ALL = values();

    private final boolean write;
    private final int path;

    Kind(boolean write, Tier... behindGateway) {
        int tiers = 1 << Tier.GATEWAY.ordinal();
        for (Tier tier : behindGateway) {
            tiers |= 1 << tier.ordinal();
        }
        this.write = write;
        this.path = tiers;
    }

    public static Kind of(int ordinal) {
        return ALL[ordinal];
    }

    /** Whether the request carries an idempotency key. */
    public boolean write() {
        return write;
    }

    /** Whether a mix can name it. The others only follow from earlier requests. */
    public boolean inMixes() {
        return switch (this) {
            case EXPIRY, PRODUCT_READ, PRODUCT_REMOVAL, FUND, FEES -> false;
            default -> true;
        };
    }

    public boolean movesMoney() {
        return write && calls(Tier.LEDGER);
    }

    /** Whether its amount leaves the shopper's account. */
    public boolean shopperPays() {
        return this == CHECKOUT || this == PAYOUT;
    }

    public boolean endsAHold() {
        return this == CAPTURE || this == VOID || this == EXPIRY;
    }

    /** Whether one such request makes a call to the tier when nothing is wrong. */
    public boolean calls(Tier tier) {
        return (path >> tier.ordinal() & 1) != 0;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
