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
    KEY_POLL(false, Tier.PRICING, Tier.LEDGER, Tier.STORE);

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

    /** Whether one such request makes a call to the tier when nothing is wrong. */
    public boolean calls(Tier tier) {
        return (path >> tier.ordinal() & 1) != 0;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
