package dev.tallowpay.system.drills;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A short form of the shipped scenario {@code marketplace}. */
class MarketplaceDrillTest extends DrillFixture {
    @Override
    String load() {
        return """
                topology: tiny
                warm_up: 8s
                expects_refusals: true
                market: {merchants: 20, products_per_merchant: 5, stock: 150, hold: 2s, processor_hangs: {at: 8s, for: 6s}}
                populations:
                  shoppers: {devices: 5_000, patience: 15s}
                streams:
                  shop: {mix: marketplace, rate: 250, keys: {replayed: 1%, conflicting: 1%, racing: 1%}}
                  drop: {mix: {card_offer: 20, refund: 2, capture: 2, void: 1}, rate: 30, shape: {hot_merchant: 0.5}}
                thresholds:
                  - {metric: applied_share, stream: shop, kind: checkout, to: 2s, min: 0.99}
                  - {metric: applied_share, kind: fund, to: 2s, min: 0.9}
                """;
    }

    @Test
    void moneyFeesAndUnitsAddUpAndTheFeedMissesNothingAcrossAGrowth() throws IOException {
        assertAllFivePromisesHold("""
                - {kind: freeze, target: {tier: ledger}, at: 3s, for: 4s}
                - {kind: apply, nodes: {store: 6}, at: 10s, for: 25s}
                """);
    }
}
