package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.client.Messages.Basket;
import dev.tallowpay.client.Messages.Checkout;
import dev.tallowpay.client.Messages.Item;
import dev.tallowpay.client.Messages.Product;
import dev.tallowpay.client.TallowpayClient;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The example, from its source, and the client's calls that it leaves out. */
class SmallShopTest {
    @Test
    void theDayEndsWithAPayout(@TempDir Path dir) throws InterruptedException {
        try (TestCluster running = TestCluster.up(dir, "small")) {
            Shell.Result day = Shell.run(
                    "env",
                    "--chdir",
                    Shell.ROOT,
                    Path.of(System.getProperty("java.home"), "bin", "java"),
                    "-cp",
                    System.getProperty("java.class.path"),
                    "examples/small-shop/src/main/java/com/example/smallshop/SmallShop.java",
                    running.gateway(0).url(),
                    dir);

            assertThat(day.exitCode()).as(day.err()).isZero();
            assertThat(day.out().lines())
                    .containsExactlyInAnyOrder(
                            "di has the money back: out_of_stock",
                            "shipped a teapot for ann",
                            "shipped a teapot for bo",
                            "shipped a teapot for cy",
                            "refunded 500",
                            "paid out 7000");
            keepACatalog(client(running, "merchant:m"), client(running, "shopper:s"));
        }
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
