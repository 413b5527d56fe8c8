package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.pricing.PricingSettings;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.v4.Product;
import dev.tallowpay.store.api.v4.Write;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.Tag;

/** Quotes race price changes. Every price is used once, so a quote shows which change it saw. */
class StalenessTest {
    private static final int MERCHANTS = 4;
    private static final int SKUS = 60;

    /** So small that products push each other out, and reads never stop racing the feed. */
    private static final PricingSettings CRAMPED = new PricingSettings(2 * 64 * 16, 8, World.PRICING.salt());

    private final Map<String, Long> current = new HashMap<>();
    private final Map<Long, Long> replacedAt = new HashMap<>();
    private long nextPrice;
    private int quotes;
    private long stalestMillis;

    @Property(tries = 8, seed = "1", shrinking = ShrinkingMode.OFF)
    void aChangeIsSeenEverywhereWithinASecond(@ForAll long seed, @ForAll boolean cramped) throws IOException {
        try (World world = stocked(seed, cramped)) {
            for (int burst = 0; burst < 20; burst++) {
                trade(world, 1000);
                world.time.pass(Duration.ofMillis(world.random.nextInt(3000)));
            }
            assertThat(quotes).isEqualTo(20_000);
            assertThat(stalestMillis).isBetween(1L, 1000L);
        }
    }

    @Property(tries = 12, seed = "2", shrinking = ShrinkingMode.OFF)
    void noFaultLetsAPriceLiveThirtySeconds(@ForAll long seed, @ForAll boolean cramped) throws IOException {
        try (World world = stocked(seed, cramped)) {
            world.network.loss = 0.02;
            world.network.stragglers = 0.1;
            for (int round = 0; round < 60; round++) {
                Host victim = world.random.nextBoolean()
                        ? world.pricing.get(world.random.nextInt(3)).host()
                        : world.shards.get(world.random.nextInt(2)).host;
                if (world.random.nextInt(8) == 0) {
                    victim.freeze();
                    world.time.after(Duration.ofMillis(world.random.nextInt(45_000)), victim::thaw);
                }
                trade(world, 1000);
            }
            assertThat(quotes).isGreaterThan(5000);
            assertThat(stalestMillis).isLessThan(30_000);

            // A wrong entry that the feed has already passed would be found here at the latest.
            world.network.loss = 0;
            world.network.stragglers = 0;
            world.time.pass(Duration.ofMinutes(1));
            stalestMillis = 0;
            trade(world, 5000);
            assertThat(stalestMillis).isLessThanOrEqualTo(1000);
        }
    }

    @Example
    void aNodeWhoseClockNobodyConfirmsQuotesOnlyWhatItReadsAfresh() throws IOException {
        try (World world = new World(1, 1, 1, 1)) {
            Request.Builder quote = Calls.quote("merchant:m", "tea", 1);
            world.ask(Calls.setPrice("merchant:m", "first", "tea", 100));
            assertThat(world.ask(quote).getQuote().getTotal()).isEqualTo(100);
            world.ask(Calls.setPrice("merchant:m", "second", "tea", 200));
            assertThat(world.ask(quote).getQuote().getTotal()).isEqualTo(100);

            world.pricing.getFirst().host().clockConfirmed = false;

            assertThat(world.ask(quote).getQuote().getTotal()).isEqualTo(200);
            world.shards.getFirst().host.freeze();
            assertThat(world.attempt(0, quote)).isInstanceOf(Reply.Refused.class);
        }
    }

    private World stocked(long seed, boolean cramped) throws IOException {
        current.clear();
        replacedAt.clear();
        quotes = 0;
        stalestMillis = 0;
        World world = new World(seed, 3, 1, 2, cramped ? CRAMPED : World.PRICING);
        world.onServed = (_, request) -> {
            Write write = request.getCommand().getWrite();
            if (write.hasPutProduct()) {
                Product put = write.getPutProduct();
                Long old = current.put(write.getOwner().getMerchant() + "\0" + put.getSku(), put.getPrice());
                if (old != null) {
                    replacedAt.put(old, world.time.elapsedMillis());
                }
            }
        };
        for (int i = 0; i < MERCHANTS * SKUS; i++) {
            world.ask(change("merchant:m" + i % MERCHANTS, "sku" + i / MERCHANTS));
        }
        return world;
    }

    /** Expected to fail: see journal/what-stays-open.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Example
    void aPauseThatNoClockHasCountedLeavesAReplacedPriceInUse() throws IOException {
        try (World world = new World(1, 1, 1, 1)) {
            Request.Builder quote = Calls.quote("merchant:m", "tea", 1);
            world.ask(Calls.setPrice("merchant:m", "first", "tea", 100));
            world.ask(quote);
            world.ask(Calls.setPrice("merchant:m", "second", "tea", 200));

            // The whole cluster is paused here, for any time. Nothing in it changes, and that is the point.

            assertThat(world.ask(quote).getQuote().getTotal())
                    .as("this known issue seems cured")
                    .isEqualTo(100);
        }
    }

    private void trade(World world, int requests) {
        for (int i = 0; i < requests; i++) {
            String merchant = "merchant:m" + world.random.nextInt(MERCHANTS);
            String sku = "sku" + world.random.nextInt(SKUS);
            if (i % 25 == 0) {
                world.send(world.random.nextInt(3), change(merchant, sku), World.BUDGET, _ -> {});
            }
            long sentAt = world.time.elapsedMillis();
            world.send(world.random.nextInt(3), Calls.quote(merchant, sku, 1), World.BUDGET, reply -> {
                if (reply instanceof Reply.Answer
                        && World.answer(reply).getRejection().getReason() != Rejection.Reason.PRICES_UNAVAILABLE) {
                    long price = World.answer(reply).getQuote().getTotal();
                    assertThat(price).isPositive();
                    quotes++;
                    stalestMillis = Math.max(stalestMillis, sentAt - replacedAt.getOrDefault(price, sentAt));
                }
            });
            world.time.pass(Duration.ofMillis(3));
        }
        world.time.pass(Duration.ofMillis(20));
    }

    private Request.Builder change(String merchant, String sku) {
        nextPrice++;
        return Calls.setPrice(merchant, "p" + nextPrice, sku, nextPrice);
    }
}
