package dev.tallowpay.harness.load;

import dev.tallowpay.harness.history.Kind;
import java.util.Map;

/** How often each kind of request is made. Weights are relative and need not add up to anything. */
public record Mix(Map<Kind, Double> weights) {
    public static final Mix CHECKOUT = new Mix(Map.of(Kind.CHECKOUT, 1.0));
    public static final Mix RETAIL = new Mix(Map.of(
            Kind.CHECKOUT, 10.0,
            Kind.CART_ADD, 20.0,
            Kind.CART_REMOVE, 5.0,
            Kind.QUOTE, 55.0,
            Kind.ORDERS, 5.0,
            Kind.EVENTS, 5.0));

    /** Each offer brings a checkout besides. */
    public static final Mix MARKETPLACE = new Mix(Map.of(
            Kind.OFFER, 50.0,
            Kind.QUOTE, 20.0,
            Kind.CART_ADD, 15.0,
            Kind.REFUND, 5.0,
            Kind.ORDER_READ, 5.0,
            Kind.BALANCE, 5.0));

    public Mix {
        weights = Map.copyOf(weights);
        Require.that(
                weights.values().stream().allMatch(weight -> weight >= 0 && Double.isFinite(weight)),
                "the weights of a mix must not be negative");
        Require.that(weights.values().stream().anyMatch(weight -> weight > 0), "a mix needs a weight above zero");
    }
}
