package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Slots move under pricing nodes and ledgers whose map never tells them of it. */
class GrowthTest extends Shop {
    GrowthTest() throws IOException {
        world.addShard();
    }

    @Test
    void keysOrdersCartsAndCursorsAnswerAsBefore() {
        Response paid = world.ask(buyTea("k", 2, 200));
        world.ask(Calls.addToCart(shopper, "add", merchant, "tea", 3));
        world.ask(Calls.close(shopper, "unused"));
        settle();
        List<Request.Builder> questions = List.of(
                buyTea("k", 2, 200),
                Calls.addToCart(shopper, "add", merchant, "tea", 3),
                buyTea("unused", 1, 100),
                Calls.cart(shopper),
                Calls.orders(shopper, 0, 10),
                Calls.events(merchant, 0, 10),
                Calls.quote(merchant, "tea", 1));
        List<Response> before = questions.stream().map(world::ask).toList();

        moveBoth();

        assertThat(questions.stream().map(world::ask).toList()).isEqualTo(before);
        String order = paid.getReceipt().getOrderId();
        assertThat(world.ask(Calls.refund(merchant, "r1", order, 150)).hasRefunded())
                .isTrue();
        assertThat(world.ask(Calls.refund(merchant, "r2", order, 51)).hasDecline())
                .isTrue();
        assertThat(world.balance(shopper)).isEqualTo(World.OPENING_CREDIT - 50);
    }

    @Test
    void aPriceChangedOnTheNewShardReachesANodeThatCopiedItFromTheOld() {
        assertThat(quoteAt(1)).isEqualTo(100);
        moveBoth();
        assertThat(quoteAt(1)).isEqualTo(100);

        world.ask(Calls.setPrice(merchant, "dearer", "tea", 120));
        settle();

        assertThat(quoteAt(1)).isEqualTo(120);
    }

    /** One node is never asked during the move, and the other is asked all the time. */
    @Test
    void noCallIsRefusedAndNoPriceIsOldWhileSlotsMove() {
        assertThat(quoteAt(1)).isEqualTo(100);
        world.move(shopper, 2);
        world.move(merchant, 2);
        for (int price = 1; price <= 120; price++) {
            world.ask(Calls.setPrice(merchant, "p" + price, "tea", price));
            assertThat(world.ask(buyTea("k" + price, 1, price)).hasReceipt()).isTrue();
        }
        settle();

        assertThat(world.holderOf(merchant)).isEqualTo(2);
        assertThat(world.holderOf(shopper)).isEqualTo(2);
        assertThat(quoteAt(1)).isEqualTo(120);
        assertThat(world.balance(merchant)).isEqualTo(120 * 121 / 2);
    }

    private long quoteAt(int pricingNode) {
        return World.answer(world.attempt(pricingNode, Calls.quote(merchant, "tea", 1)))
                .getQuote()
                .getTotal();
    }

    private void moveBoth() {
        world.move(shopper, 2);
        world.move(merchant, 2);
        world.time.pass(Duration.ofSeconds(2));
        assertThat(List.of(world.holderOf(shopper), world.holderOf(merchant))).containsOnly(2);
    }
}
