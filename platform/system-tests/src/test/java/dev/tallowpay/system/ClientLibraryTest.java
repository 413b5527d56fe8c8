package dev.tallowpay.system;

import static dev.tallowpay.client.TallowpayClient.FROM_START;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.client.Call;
import dev.tallowpay.client.Messages.Basket;
import dev.tallowpay.client.Messages.CartLine;
import dev.tallowpay.client.Messages.Event;
import dev.tallowpay.client.Messages.FeedPage;
import dev.tallowpay.client.Messages.Item;
import dev.tallowpay.client.Messages.Order;
import dev.tallowpay.client.Messages.Receipt;
import dev.tallowpay.client.Outcome;
import dev.tallowpay.client.Result;
import dev.tallowpay.client.TallowpayClient;
import dev.tallowpay.client.Write;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The typed client against real nodes, over TLS. */
class ClientLibraryTest {
    private static final long CREDIT = 1_000_000;
    private static final String SKU = "café/au lait+";
    private static final Basket BASKET = new Basket("m", List.of(new Item(SKU, 2)));

    @TempDir
    Path dir;

    private TestCluster up() throws IOException, InterruptedException {
        String topology = "opening_credit: " + CREDIT + "\ngateway: 2\npricing: 1\nledger: 1\nstore: 3\ntls: true\n";
        TestCluster running = TestCluster.up(
                dir.resolve("d"),
                Files.writeString(dir.resolve("t.yaml"), topology).toString());
        client(running, "merchant:m").setPrice(SKU, 50).send();
        return running;
    }

    private static TallowpayClient client(TestCluster running, String subject) {
        return client(running, subject, running.control().slots(Tier.GATEWAY));
    }

    private static TallowpayClient client(TestCluster running, String subject, List<Slot> gateways) {
        return new TallowpayClient(Clients.settings(running.control(), subject, gateways));
    }

    /** A read of the feed that takes over a second is refused with no ticket, so its caller must send it again. */
    private static FeedPage pageOf(Call<FeedPage> read) {
        return Eventually.get("a page of the feed", () -> {
            Result<FeedPage> result = read.sendAsync().join();
            boolean busy = result.problem()
                    .filter(problem -> problem.status() == 503 || problem.status() == 504)
                    .isPresent();
            return busy ? Optional.empty() : Optional.of(result.orElseThrow());
        });
    }

    @Test
    void theWholeApi() throws Exception {
        try (TestCluster running = up()) {
            TallowpayClient ann = client(running, "shopper:ann");
            TallowpayClient merchant = client(running, "merchant:m");

            assertThat(ann.quote(BASKET).send().orElseThrow().total()).isEqualTo(100);
            assertThat(ann.addToCart("m", SKU, 2).send().orElseThrow().added()).isEqualTo(2);
            assertThat(ann.cart().send().orElseThrow().items()).containsExactly(new CartLine("m", SKU, 2));
            assertThat(ann.removeFromCart("m", SKU).send().orElseThrow().items())
                    .isEmpty();
            Result<Receipt> declined = ann.checkout(BASKET, 99).send();
            assertThat(declined.outcome()).isEqualTo(Outcome.NOT_APPLIED);
            assertThat(declined.problem().orElseThrow().total()).isEqualTo(100);

            Write<Receipt> payment = ann.checkout(BASKET, 100).withKey(" \"odd\" / key\\ ");
            Receipt receipt = payment.send().orElseThrow();
            TallowpayClient support = client(running, "operator:support");
            FeedPage sales = pageOf(support.feed(TallowpayClient.FROM_START, Duration.ofSeconds(20)));
            assertThat(sales.events()).singleElement().satisfies(sale -> {
                assertThat(sale.orderId()).isEqualTo(receipt.orderId());
                assertThat(sale.items())
                        .isEqualTo(support.order(sale.orderId())
                                .send()
                                .orElseThrow()
                                .items());
            });
            assertThat(pageOf(support.feed(sales.next(), Duration.ZERO)).events())
                    .isEmpty();
            Instant later = Instant.parse(sales.events().getFirst().time()).plusMillis(1);
            assertThat(pageOf(support.feedSince(later, 0, 1)).events()).isEmpty();
            assertThat(payment.close().orElseThrow()).isEqualTo(receipt);
            assertThat(ann.lookUpKey(payment.key()).send().orElseThrow().requestId())
                    .isEqualTo(receipt.requestId());
            assertThat(merchant.closeKey(payment.key()).send().orElseThrow().state())
                    .as("keys belong to their caller")
                    .isEqualTo("not_applied");

            Eventually.until("settlement", () -> running.balance("merchant:m") == 100);
            merchant.refund(receipt.orderId(), 30).send().orElseThrow();
            Eventually.until("the refund", () -> running.balance("shopper:ann") == CREDIT - 70);
            client(running, "operator:o").topUp("ann", 5).send().orElseThrow();
            Eventually.until("the top-up", () -> running.balance("shopper:ann") == CREDIT - 65);
            assertThat(merchant.account().send().orElseThrow().balance()).isEqualTo(70);
            assertThat(ann.events(FROM_START, 10).send().orElseThrow().events())
                    .extracting(Event::change)
                    .containsExactly(-100L, 30L, 5L);
            assertThat(merchant.orders(FROM_START, 10).send().orElseThrow().orders())
                    .isEqualTo(ann.orders(FROM_START, 10).send().orElseThrow().orders())
                    .extracting(Order::orderId)
                    .containsExactly(receipt.orderId());
        }
    }

    @Test
    void oneKeyThroughTwoGatewaysAtOnceAndAgainstItsClose() throws Exception {
        try (TestCluster running = up()) {
            TallowpayClient left = client(running, "shopper:ann", List.of(running.gateway(0)));
            TallowpayClient right = client(running, "shopper:ann", List.of(running.gateway(1)));
            int paid = 0;
            for (int i = 0; i < 100; i++) {
                Write<Receipt> payment = left.checkout(BASKET, 100);
                Write<Receipt> twin = right.checkout(BASKET, 100).withKey(payment.key());
                List<CompletableFuture<Result<Receipt>>> racers = new ArrayList<>();
                if (i % 2 == 0) {
                    racers.add(twin.closeAsync());
                }
                racers.addAll(List.of(payment.sendAsync(), twin.sendAsync()));
                racers.forEach(CompletableFuture::join);

                Result<Receipt> fate = Eventually.get(
                        "the key's fate",
                        () -> Optional.of(payment.closeAsync().join())
                                .filter(result -> result.outcome().settled()));
                assertThat(racers)
                        .map(CompletableFuture::join)
                        .filteredOn(result -> result.outcome().settled())
                        .allMatch(result -> result.value().equals(fate.value()));
                paid += fate.value().isPresent() ? 1 : 0;
            }

            assertThat(paid).isGreaterThanOrEqualTo(50);
            assertThat(running.balance("shopper:ann")).isEqualTo(CREDIT - 100L * paid);
        }
    }

    @Test
    void paysOnceThroughAFrozenLedgerAndPastADeadGateway() throws Exception {
        try (TestCluster running = up()) {
            running.control().kill(List.of(running.gateway(1)));
            long ledger =
                    running.control().pid(running.control().slot("ledger-0")).orElseThrow();
            TallowpayClient ann = client(running, "shopper:ann");
            ann.account().send().orElseThrow();

            Shell.run("kill", "-STOP", ledger).ok();
            List<CompletableFuture<Result<Receipt>>> payments = new ArrayList<>();
            for (int i = 0; i < 8; i++) {
                payments.add(ann.checkout(BASKET, 100).sendAsync());
                Thread.sleep(500);
            }
            Shell.run("kill", "-CONT", ledger).ok();

            assertThat(payments).map(payment -> payment.join().outcome()).containsOnly(Outcome.APPLIED);
            assertThat(running.balance("shopper:ann")).isEqualTo(CREDIT - 800);
        }
    }
}
