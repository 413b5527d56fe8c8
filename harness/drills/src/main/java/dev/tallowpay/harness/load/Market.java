package dev.tallowpay.harness.load;

import dev.tallowpay.harness.history.Sale;

/**
 * What is put in the store before the load starts.
 *
 * @param nearlyEmptyShare the share of shoppers who have spent all but {@code nearlyEmptyBalance}
 * @param pastCheckouts checkouts made beforehand by other shoppers, only to fill the store
 */
public record Market(
        int merchants,
        int productsPerMerchant,
        double nearlyEmptyShare,
        long nearlyEmptyBalance,
        long pastCheckouts,
        Sale sale,
        CardProcessor processor) {
    public static final Market DEFAULT = new Market(500, 20, 0, 5_000, 0);

    public Market {
        Require.between("merchants", merchants, 1, 1_000_000);
        Require.between("products per merchant", productsPerMerchant, 1, 100_000);
        Require.between("products in all", (long) merchants * productsPerMerchant, 1, 20_000_000);
        Require.share("the share of nearly empty accounts", nearlyEmptyShare);
        Require.between("the nearly empty balance", nearlyEmptyBalance, 0, Long.MAX_VALUE);
        Require.between("past checkouts", pastCheckouts, 0, Long.MAX_VALUE);
        Require.between("the stock", sale.stock(), 0, 1_000_000_000);
        Require.between("the seconds of a hold", sale.holdS(), 0, 60);
    }

    public Market(
            int merchants,
            int productsPerMerchant,
            double nearlyEmptyShare,
            long nearlyEmptyBalance,
            long pastCheckouts) {
        this(
                merchants,
                productsPerMerchant,
                nearlyEmptyShare,
                nearlyEmptyBalance,
                pastCheckouts,
                Sale.NONE,
                CardProcessor.HEALTHY);
    }
}
