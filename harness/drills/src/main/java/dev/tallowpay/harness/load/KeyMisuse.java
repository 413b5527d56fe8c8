package dev.tallowpay.harness.load;

/**
 * Shares of a stream's writes whose key is sent once more on purpose. The extra send is an attempt,
 * not an organic request.
 *
 * @param replayed sent again, unchanged, after a definite answer
 * @param conflicting sent again with another body after a definite answer
 * @param racing sent through two gateways at once
 */
public record KeyMisuse(double replayed, double conflicting, double racing) {
    public static final KeyMisuse NONE = new KeyMisuse(0, 0, 0);

    public KeyMisuse {
        Require.share("the share of replayed keys", replayed);
        Require.share("the share of conflicting keys", conflicting);
        Require.share("the share of racing keys", racing);
        Require.that(replayed + conflicting + racing <= 1 + 1e-9, "the three shares must not add up to more than 1");
    }
}
