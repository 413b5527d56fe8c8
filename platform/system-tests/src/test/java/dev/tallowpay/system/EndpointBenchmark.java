package dev.tallowpay.system;

import static dev.tallowpay.client.TallowpayClient.FROM_START;

import dev.tallowpay.client.Call;
import dev.tallowpay.client.Messages.Basket;
import dev.tallowpay.client.Messages.Item;
import dev.tallowpay.client.Messages.OfferTerms;
import dev.tallowpay.client.Messages.Orders;
import dev.tallowpay.client.Messages.Product;
import dev.tallowpay.client.Messages.Receipt;
import dev.tallowpay.client.Outcome;
import dev.tallowpay.client.Result;
import dev.tallowpay.client.TallowpayClient;
import dev.tallowpay.client.Write;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.rpc.Tier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Times each endpoint on small and large inputs, through the client library and a real cluster, and checks every
 * answer. Arguments: an empty folder, the large merchant's number of orders, and whether to use TLS. Run it with
 * bench/endpoints/run.
 */
final class EndpointBenchmark {
    private static final int LINES = 100;
    private static final int CALLERS = 32;
    private static final int PRELOADERS = 384;
    private static final long PHASE_NANOS = 1_200_000_000;
    private static final List<Tier> TIERS = List.of(Tier.values());

    private final TestCluster running;
    private final TallowpayClient smallShopper;
    private final TallowpayClient largeShopper;
    private final TallowpayClient smallMerchant;
    private final TallowpayClient largeMerchant;
    private final List<String> rows = new ArrayList<>();
    private final AtomicLong refusals = new AtomicLong();

    private EndpointBenchmark(TestCluster running) {
        this.running = running;
        smallShopper = client("shopper:small");
        largeShopper = client("shopper:large");
        smallMerchant = client("merchant:small");
        largeMerchant = client("merchant:large");
    }

    public static void main(String[] args) throws Exception {
        Path dir = Path.of(args[0]);
        Path topology = Files.writeString(
                dir.resolve("t.yaml"),
                "opening_credit: 1000000000000\ngateway: 1\npricing: 1\nledger: 1\nstore: 3\ntls: " + args[2]);
        try (TestCluster running = TestCluster.up(dir.resolve("d"), topology.toString())) {
            EndpointBenchmark benchmark = new EndpointBenchmark(running);
            long orders = Long.parseLong(args[1]);
            benchmark.preload(orders);
            // Once for the JIT compilers, whose CPU would otherwise be charged to the first rows.
            benchmark.timeHistories(orders);
            benchmark.rows.clear();
            benchmark.timeHistories(orders);
            benchmark.timeBasketsAndCarts();
            benchmark.timeProducts();
            benchmark.timeMarketplace();
            System.out.println("| Request | Input | p50 ms | p99 ms | Requests/s | CPU us: " + TIERS + " | Refused |");
            benchmark.rows.forEach(System.out::println);
        }
    }

    private void preload(long orders) throws Exception {
        insist(smallMerchant.setPrice("sku-0", 100));
        for (int line = 0; line < LINES; line++) {
            insist(largeMerchant.setPrice("sku-" + line, 100));
            insist(largeShopper.addToCart("large", "sku-" + line, 1));
        }
        insist(smallShopper.addToCart("large", "sku-0", 1));
        for (int order = 0; order < 10; order++) {
            insist(smallShopper.checkout(basket("small", 1), 100));
        }
        List<TallowpayClient> crowd =
                IntStream.range(0, 8).mapToObj(n -> client("shopper:s" + n)).toList();
        AtomicLong left = new AtomicLong(orders);
        inParallel(PRELOADERS, () -> {
            long order = left.getAndDecrement();
            return order > 0
                    && insist(crowd.get((int) (order % 8)).checkout(basket("large", 1), 100))
                                    .total()
                            == 100;
        });
        Eventually.until("settlement", () -> running.balance("merchant:large") == 100 * orders);
    }

    private void timeHistories(long orders) throws Exception {
        for (boolean large : new boolean[] {false, true}) {
            TallowpayClient merchant = large ? largeMerchant : smallMerchant;
            long count = large ? orders : 10;
            String input = String.format(Locale.ROOT, "%,d orders", count);
            time("account", input, merchant::account, account -> account.balance() == 100 * count);
            time("orders, page of 10", input, () -> merchant.orders(cursor(count, 10), 10), page -> full(page, 10));
            time(
                    "events, page of 10",
                    input,
                    () -> merchant.events(cursor(count, 10), 10),
                    page -> page.events().size() == 10);
        }
        String input = String.format(Locale.ROOT, "%,d orders", orders);
        time(
                "orders, page of 500",
                input,
                () -> largeMerchant.orders(cursor(orders, 500), 500),
                page -> full(page, 500));
        time(
                "events, page of 500",
                input,
                () -> largeMerchant.events(cursor(orders, 500), 500),
                page -> page.events().size() == 500);
    }

    private void timeBasketsAndCarts() throws Exception {
        for (int lines : new int[] {1, LINES}) {
            TallowpayClient shopper = lines == 1 ? smallShopper : largeShopper;
            Basket basket = basket("large", lines);
            String input = lines + " lines";
            time("quote", input, () -> shopper.quote(basket), quote -> quote.total() == 100L * lines);
            time("checkout", input, () -> shopper.checkout(basket, 100L * lines), paid -> paid.total() == 100L * lines);
            time("cart", input, shopper::cart, cart -> cart.items().size() == lines);
            time(
                    "remove from cart",
                    input,
                    () -> shopper.removeFromCart("large", "none"),
                    cart -> cart.items().size() == lines);
            AtomicLong turn = new AtomicLong();
            // One line holds 10,000 at most, and a full cart takes no new line.
            time(
                    "add to cart",
                    input,
                    () -> shopper.addToCart("large", "sku-" + turn.getAndIncrement() % lines, 1),
                    added -> added.added() == 1,
                    4_500L * lines);
        }
        insist(largeMerchant.setPrice("dear", 1_000_000));
        Write<Receipt> dear = largeShopper.checkout(new Basket("large", List.of(new Item("dear", 1))), 1_000_000);
        String order = insist(dear).orderId();
        time("refund", "the large merchant", () -> largeMerchant.refund(order, 1), refund -> refund.amount() == 1);
        time("replay", "a checkout", () -> dear, paid -> paid.orderId().equals(order));
        time(
                "look up key",
                "",
                () -> largeShopper.lookUpKey(dear.key()),
                key -> key.state().equals("applied"));
        time(
                "close key",
                "",
                () -> largeShopper.closeKey("k" + System.nanoTime()),
                key -> key.state().equals("not_applied"));
        time("set price", "", () -> largeMerchant.setPrice("other", 5), price -> price.price() == 5);
        TallowpayClient operator = client("operator:o");
        time("top-up", "", () -> operator.topUp("small", 5), topUp -> topUp.amount() == 5);
    }

    private void timeProducts() throws Exception {
        time("product", "", () -> largeMerchant.product("sku-7"), product -> product.price() == 100);
        time("show product", "", () -> smallShopper.showProduct("large", "sku-7"), shown -> shown.price() == 100);
        time(
                "products",
                "page of " + LINES,
                () -> largeMerchant.products(FROM_START, LINES),
                page -> page.products().size() == LINES);
        insist(largeMerchant.putProduct(new Product("limited", 100).withStock(1_000_000_000)));
        Basket limited = new Basket("large", List.of(new Item("limited", 1)));
        time("checkout", "a limited product", () -> smallShopper.checkout(limited, 100), paid -> paid.total() == 100);
    }

    private void timeMarketplace() throws Exception {
        TallowpayClient operator = client("operator:o");
        for (int lines : new int[] {1, LINES}) {
            Basket basket = basket("large", lines);
            String order = insist(smallShopper.checkout(basket, 100L * lines)).orderId();
            time("order", lines + " lines", () -> largeMerchant.order(order), read -> read.total() == 100L * lines);
            OfferTerms terms = new OfferTerms("small", basket);
            time("offer", lines + " lines", () -> operator.makeOffer(terms), offer -> offer.total() == 100L * lines);
        }
        time("payout", "", () -> largeMerchant.payout("o", 1, "bank"), payout -> payout.amount() == 1);
    }

    private <T> void time(String request, String input, Supplier<Call<T>> calls, Predicate<T> right) throws Exception {
        time(request, input, calls, right, Long.MAX_VALUE);
    }

    /** The first phase is the warm-up. */
    private <T> void time(String request, String input, Supplier<Call<T>> calls, Predicate<T> right, long perPhase)
            throws Exception {
        String row = "";
        for (int phase = 0; phase < 2; phase++) {
            Histogram micros = new ConcurrentHistogram(3);
            long[] cpuBefore = cpuNanos();
            long start = System.nanoTime();
            refusals.set(0);
            AtomicLong allowed = new AtomicLong(perPhase);
            inParallel(CALLERS, () -> {
                long sent = System.nanoTime();
                T answer = insist(calls.get());
                if (!right.test(answer)) {
                    throw new IllegalStateException("wrong answer to " + request + ": " + answer);
                }
                micros.recordValue((System.nanoTime() - sent) / 1_000);
                return System.nanoTime() - start < PHASE_NANOS && allowed.decrementAndGet() > 0;
            });
            long[] cpu = cpuNanos();
            long count = micros.getTotalCount();
            row = String.format(
                    Locale.ROOT,
                    "| %s | %s | %.1f | %.1f | %,.0f | %s | %d |",
                    request,
                    input,
                    micros.getValueAtPercentile(50) / 1e3,
                    micros.getValueAtPercentile(99) / 1e3,
                    count * 1e9 / (System.nanoTime() - start),
                    IntStream.range(0, cpu.length)
                            .mapToObj(i -> (cpu[i] - cpuBefore[i]) / count / 1_000)
                            .toList(),
                    refusals.get());
        }
        rows.add(row);
    }

    private <T> T insist(Call<T> call) {
        while (true) {
            Result<T> result = call.sendAsync().join();
            int status = result.problem().map(problem -> problem.status()).orElse(200);
            if (result.outcome() != Outcome.UNKNOWN && status != 0 && status != 429 && status < 500) {
                return result.orElseThrow();
            }
            refusals.incrementAndGet();
            LockSupport.parkNanos(100_000_000);
        }
    }

    private static void inParallel(int threads, BooleanSupplier stepAndSayIfMore) throws Exception {
        try (ExecutorService pool = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<?>> callers = new ArrayList<>();
            for (int i = 0; i < threads; i++) {
                callers.add(pool.submit(() -> {
                    while (stepAndSayIfMore.getAsBoolean()) {}
                }));
            }
            for (Future<?> caller : callers) {
                caller.get();
            }
        }
    }

    private long[] cpuNanos() {
        Cluster cluster = running.control();
        return TIERS.stream()
                .mapToLong(tier -> cluster.slots(tier).stream()
                        .map(slot -> ProcessHandle.of(cluster.pid(slot).orElseThrow())
                                .orElseThrow())
                        .mapToLong(node ->
                                node.info().totalCpuDuration().orElseThrow().toNanos())
                        .sum())
                .toArray();
    }

    private TallowpayClient client(String subject) {
        return new TallowpayClient(Clients.settings(running.control(), subject, List.of(running.gateway(0))));
    }

    private static Basket basket(String merchant, int lines) {
        return new Basket(
                merchant,
                IntStream.range(0, lines)
                        .mapToObj(line -> new Item("sku-" + line, 1))
                        .toList());
    }

    /** Anywhere in the history. A cursor is a position, though only this benchmark may rely on that. */
    private static String cursor(long count, int page) {
        return count == page
                ? FROM_START
                : Long.toString(ThreadLocalRandom.current().nextLong(count - page));
    }

    private static boolean full(Orders page, int size) {
        return page.orders().size() == size && page.orders().stream().allMatch(order -> order.total() == 100);
    }
}
