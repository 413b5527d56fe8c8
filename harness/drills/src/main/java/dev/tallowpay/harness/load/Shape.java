package dev.tallowpay.harness.load;

/**
 * Whom a stream's requests concern, and how large they are.
 *
 * @param merchantSkew the Zipf exponent over merchants; 0 is uniform
 * @param productSkew the Zipf exponent over a merchant's products
 * @param hotMerchantShare the share of requests that go to the first merchant, on top of the skew
 * @param hotProductShare the share that start with their merchant's first product, on top of the skew
 * @param minLines the fewest lines in a quote or checkout; never more than a merchant has products
 * @param pageSize entries asked for in a page of orders or events
 */
public record Shape(
        double merchantSkew,
        double productSkew,
        double hotMerchantShare,
        double hotProductShare,
        int minLines,
        int maxLines,
        int pageSize) {
    public static final Shape DEFAULT = new Shape(0.9, 0.9, 0, 0, 1, 3, 20);

    public Shape {
        Require.that(merchantSkew >= 0 && productSkew >= 0, "skew must not be negative");
        Require.share("the hot merchant's share", hotMerchantShare);
        Require.share("the hot product's share", hotProductShare);
        Require.between("the fewest lines", minLines, 1, 100);
        Require.between("the most lines", maxLines, minLines, 100);
        Require.between("page size", pageSize, 1, 1_000);
    }
}
