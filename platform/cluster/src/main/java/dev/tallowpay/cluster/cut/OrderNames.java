package dev.tallowpay.cluster.cut;

import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.Party;

/** Spells an order's id as the API does. That is the tiers' business, which this module does not know. */
public interface OrderNames {
    String of(Party merchant, OrderId order);
}
