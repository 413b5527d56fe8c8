package dev.tallowpay.store.api;

import dev.tallowpay.store.api.v4.Adjustment;
import dev.tallowpay.store.api.v4.Entry;
import java.math.BigInteger;

/** What follows from an order's terms, on any of its sides. The store checks that their total adds up, and covers their fee. */
public final class OrderTerms {
    private OrderTerms() {}

    /** What an adjustment adds to the total. */
    public static long changeBy(Adjustment adjustment) {
        return adjustment.getKind() == Adjustment.Kind.DISCOUNT ? -adjustment.getAmount() : adjustment.getAmount();
    }

    /** Of the order that this entry made. */
    public static long totalOf(Entry sale) {
        return sale.hasTerms() ? sale.getTerms().getTotal() : Math.abs(sale.getChange() + sale.getHeldChange());
    }

    /** The part of a fee that falls to so much of its whole, rounded down. It is never more than that part. */
    public static long shareOf(long fee, long part, long whole) {
        return fee == 0
                ? 0
                : BigInteger.valueOf(fee)
                        .multiply(BigInteger.valueOf(part))
                        .divide(BigInteger.valueOf(whole))
                        .longValueExact();
    }

    /** Whether its merchant keeps a hold for the order that this entry made. An unfunded order has one, with no money in it. */
    public static boolean opensHold(Entry sale) {
        return sale.getKind() == Entry.Kind.ORDER
                && (sale.getHoldS() > 0 || sale.getTerms().getCard());
    }
}
