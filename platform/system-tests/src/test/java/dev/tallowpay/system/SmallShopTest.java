package dev.tallowpay.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.client.Messages.Basket;
import dev.tallowpay.client.Messages.Checkout;
import dev.tallowpay.client.Messages.Event;
import dev.tallowpay.client.Messages.Events;
import dev.tallowpay.client.Messages.Item;
import dev.tallowpay.client.Messages.Product;
import dev.tallowpay.client.TallowpayClient;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The example, from its source, and the client's calls that it leaves out. */
class SmallShopTest {
    private static final String SOURCE = "examples/small-shop/src/main/java/com/example/smallshop/SmallShop.java";
    private static final List<String> DAY = List.of(
            "di gets no teapot: out_of_stock",
            "shipped a teapot for ann",
            "shipped a teapot for bo",
            "shipped a teapot for cy",
            "refunded 500",
            "paid out 500 to ann",
            "paid out 2500 to di",
            "paid out 7000 to the shop");

    @Test
    void theDayEndsWithAPayout(@TempDir Path dir, @TempDir Path classes) throws Exception {
        try (TestCluster running = TestCluster.up(dir, "small")) {
            Shell.Result day = Shell.run(
                    "env",
                    "--chdir",
                    Shell.ROOT,
                    Path.of(System.getProperty("java.home"), "bin", "java"),
                    "-cp",
                    System.getProperty("java.class.path"),
                    SOURCE,
                    running.gateway(0).url(),
                    dir);

            assertThat(day.exitCode()).as(day.err()).isZero();
            assertThat(day.out().lines()).containsExactlyInAnyOrderElementsOf(DAY);
            failEachStep(running, classes);
            keepACatalog(client(running, "merchant:m"), client(running, "shopper:s"));
        }
    }

    /** An interrupt stands for a crash: the shop keeps nothing from one run to the next. */
    private static void failEachStep(TestCluster running, Path classes) throws Exception {
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(
                                null,
                                null,
                                null,
                                "-proc:none",
                                "-d",
                                classes.toString(),
                                Shell.ROOT.resolve(SOURCE).toString()))
                .isZero();
        Map<String, String> tokens = new HashMap<>();
        UnaryOperator<String> tokenOf = subject ->
                tokens.computeIfAbsent(subject, _ -> running.control().token(subject, Duration.ofHours(1)));
        var said = new ByteArrayOutputStream();
        int crashes = 0;
        try (var loader =
                        new URLClassLoader(new URL[] {classes.toUri().toURL()}, SmallShopTest.class.getClassLoader());
                var relay = new StumblingRelay(running.gateway(0).url(), Thread.currentThread()::interrupt)) {
            var open = loader.loadClass("com.example.smallshop.SmallShop").getConstructors()[0];
            for (boolean done = false; !done; ) {
                said.reset();
                try {
                    ((Callable<?>) open.newInstance(relay.url(), "bad", tokenOf, new PrintStream(said, true, UTF_8)))
                            .call();
                    done = true;
                } catch (InterruptedException _) {
                    crashes++;
                }
            }
        }

        assertThat(crashes).as("one for each write").isEqualTo(16);
        assertThat(said.toString(UTF_8).lines()).containsExactlyInAnyOrderElementsOf(DAY);
        TallowpayClient bank = client(running, "operator:bank-bad");
        List<Event> events = new ArrayList<>();
        for (String cursor = TallowpayClient.FROM_START; events.size() < 7; ) {
            Events page =
                    bank.awaitEvents(cursor, 100, Duration.ofSeconds(10)).send().orElseThrow();
            events.addAll(page.events());
            cursor = page.next();
        }
        assertThat(events)
                .as("four cards were charged, and all their money has been paid out")
                .map(Event::change)
                .containsExactlyInAnyOrder(-2_500L, -2_500L, -2_500L, -2_500L, 500L, 2_500L, 7_000L);
    }

    private static TallowpayClient client(TestCluster running, String subject) {
        return new TallowpayClient(Clients.settings(running.control(), subject, List.of(running.gateway(0))));
    }

    private static void keepACatalog(TallowpayClient merchant, TallowpayClient shopper) throws InterruptedException {
        var pot = new Product("pot/é", 5).withStock(1);
        merchant.putProduct(pot).send().orElseThrow();
        assertThat(merchant.products(TallowpayClient.FROM_START, 10)
                        .send()
                        .orElseThrow()
                        .products())
                .containsExactly(pot);
        assertThat(merchant.changePrice(pot.sku(), pot.price())
                        .send()
                        .orElseThrow()
                        .price())
                .isEqualTo(pot.price());
        assertThat(merchant.changeStock(pot.sku(), 2).send().orElseThrow().stock())
                .isEqualTo(3);
        assertThat(shopper.setCartLine("m", pot.sku(), 2).send().orElseThrow().quantity())
                .isEqualTo(2);

        var checkout = new Checkout(new Basket("m", List.of(new Item(pot.sku(), 2))), 10).clearingCart();
        String order = shopper.checkout(checkout).send().orElseThrow().orderId();

        assertThat(shopper.cart().send().orElseThrow().items()).isEmpty();
        assertThat(shopper.newestOrders(TallowpayClient.FROM_START, 1)
                        .send()
                        .orElseThrow()
                        .orders())
                .containsExactly(merchant.order(order).send().orElseThrow());
        assertThat(merchant.voidHold(order).send().problem().orElseThrow().code())
                .isEqualTo("hold_ended");
        assertThat(merchant.removeProduct(pot.sku()).send().orElseThrow()).isEqualTo(pot);
        assertThat(merchant.product(pot.sku()).send().problem().orElseThrow().code())
                .isEqualTo("unknown_product");
    }
}
