package dev.tallowpay.tiers.bench;

import com.sun.management.ThreadMXBean;
import dev.tallowpay.rpc.CoordinatedPolicy;
import dev.tallowpay.rpc.RpcNode;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/**
 * What a pricing node and a ledger spend on one request, among {@link LinkedTiers}.
 * Calls come in equal batches, so that wake-ups weigh the same in every run. Arguments: a kind of request (see
 * {@link Shoppers}), and the lines of a basket.
 */
final class TiersBenchmark {
    private static final int WARM_UP_ROUNDS = 8;
    private static final int ROUNDS = 7;
    private static final int BATCHES = 2_000;
    private static final int REQUESTS = 50_000;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private record Use(double nanos, double bytes) {
        static Use of(RpcNode node) {
            return CompletableFuture.supplyAsync(
                            () -> new Use((double) THREADS.getCurrentThreadCpuTime(), (double)
                                    THREADS.getCurrentThreadAllocatedBytes()),
                            node.loop())
                    .join();
        }

        Use perCallSince(Use before) {
            int calls = BATCHES * Shoppers.BATCH;
            return new Use((nanos - before.nanos) / calls, (bytes - before.bytes) / calls);
        }
    }

    private TiersBenchmark() {}

    public static void main(String[] args) throws IOException {
        try (LinkedTiers tiers = new LinkedTiers(CoordinatedPolicy::new)) {
            RpcNode pricing = tiers.pricing;
            RpcNode ledger = tiers.ledger;
            Shoppers shoppers = new Shoppers(tiers.gateway, args[0], Integer.parseInt(args[1]), REQUESTS);
            shoppers.send(WARM_UP_ROUNDS * BATCHES);
            List<Use> ofPricing = new ArrayList<>();
            List<Use> ofLedger = new ArrayList<>();
            int unanswered = 0;
            for (int round = 0; round < ROUNDS; round++) {
                Use pricingBefore = Use.of(pricing);
                Use ledgerBefore = Use.of(ledger);
                unanswered += shoppers.send(BATCHES);
                ofPricing.add(Use.of(pricing).perCallSince(pricingBefore));
                ofLedger.add(Use.of(ledger).perCallSince(ledgerBefore));
            }
            System.out.printf(
                    "%s of %s: pricing %s, ledger %s; %d unanswered%n",
                    args[0], args[1], median(ofPricing), median(ofLedger), unanswered);
        }
    }

    private static String median(List<Use> rounds) {
        rounds.sort((one, other) -> Double.compare(one.nanos, other.nanos));
        Use median = rounds.get(rounds.size() / 2);
        return String.format(Locale.ROOT, "%.2f us and %.0f bytes", median.nanos / 1e3, median.bytes);
    }
}
