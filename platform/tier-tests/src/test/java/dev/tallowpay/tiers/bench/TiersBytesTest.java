package dev.tallowpay.tiers.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tallowpay.rpc.CoordinatedPolicy;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Policy;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/**
 * Counts what a checkout makes pricing and the ledger allocate and send. The limits are a tenth over the counts of
 * interpreted code, which the compilers can only lower. Timers and small turns can only add, so the least of many
 * batches is taken.
 */
class TiersBytesTest {
    private static final Map<String, Integer> MOST = Map.of(
            "allocated by pricing", 3_270,
            "allocated by the ledger", 3_550,
            "call to pricing", 152,
            "call to ledger", 160,
            "call to store", 144,
            "answer of pricing", 67,
            "answer of ledger", 67);

    private static final int BATCHES = 100;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final Map<String, Long> ofBatch = new ConcurrentHashMap<>();

    @Test
    void aCheckoutTakesNoMoreBytesThanItDid() throws IOException {
        Map<String, Long> least = new HashMap<>();
        try (LinkedTiers tiers = new LinkedTiers(Counting::new)) {
            // One batch's worth of requests, so that pricing has their prices after the first.
            Shoppers shoppers = new Shoppers(tiers.gateway, "checkout", 2, Shoppers.BATCH);
            long pricing = threadOf(tiers.pricing);
            long ledger = threadOf(tiers.ledger);
            for (int served = 0, tries = 0; served < BATCHES && tries < 100 * BATCHES; tries++) {
                ofBatch.clear();
                long byPricing = THREADS.getThreadAllocatedBytes(pricing);
                long byLedger = THREADS.getThreadAllocatedBytes(ledger);
                // A refusal would cost less.
                if (shoppers.send(1) == 0 && ofBatch.getOrDefault("writes", 0L) == Shoppers.BATCH) {
                    served++;
                    count("allocated by pricing", THREADS.getThreadAllocatedBytes(pricing) - byPricing);
                    count("allocated by the ledger", THREADS.getThreadAllocatedBytes(ledger) - byLedger);
                    ofBatch.forEach((what, bytes) -> least.merge(what, bytes / Shoppers.BATCH, Math::min));
                }
            }
        }

        MOST.forEach((what, most) -> assertThat(least.get(what)).as(what).isBetween(1L, (long) most));
    }

    private void count(String what, long more) {
        ofBatch.merge(what, more, Long::sum);
    }

    private static long threadOf(Node node) {
        return CompletableFuture.supplyAsync(() -> Thread.currentThread().threadId(), node.loop())
                .join();
    }

    private final class Counting implements Policy {
        private final Policy real = new CoordinatedPolicy();

        @Override
        public Service outbound(Node node, Tier to, Flow flow, int shard, Service wire) {
            return real.outbound(node, to, flow, shard, wire);
        }

        @Override
        public Service inbound(Node node, Service handler) {
            Service guarded = real.inbound(node, handler);
            String calls = "call to " + node.self().tier().label();
            String answers = "answer of " + node.self().tier().label();
            long writes = node.self().tier() == Tier.STORE ? 1 : 0;
            return (call, done) -> guarded.call(call, reply -> {
                if (call.context().flow() == Flow.PAYMENT && reply instanceof Reply.Answer(byte[] body)) {
                    count(calls, call.body().length);
                    count(answers, body.length);
                    count("writes", writes);
                }
                done.accept(reply);
            });
        }
    }
}
