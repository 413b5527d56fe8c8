package dev.tallowpay.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.Basket;
import dev.tallowpay.domain.Checkout;
import dev.tallowpay.domain.Item;
import dev.tallowpay.domain.Request;
import dev.tallowpay.rpc.wire.FieldWriter;
import java.util.Random;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** A fingerprint is of these bytes, so another spelling would turn the replays of old keys into mismatches. */
class PayloadTest {
    private final FieldWriter writer = new FieldWriter();

    @Property(tries = 3_000, seed = "1")
    void aCheckoutIsWrittenAsTheGeneratedClassesWriteIt(@ForAll Random random) {
        Basket.Builder basket = Basket.newBuilder().setMerchant(text(random));
        for (int lines = random.nextInt(1 << random.nextInt(8)); lines > 0; lines--) {
            basket.addItems(Item.newBuilder().setSku(text(random)).setQuantity(number(random)));
        }
        Checkout checkout = Checkout.newBuilder()
                .setBasket(basket)
                .setExpectedTotal(number(random))
                .setReference(text(random))
                .setClearCart(random.nextBoolean())
                .setClearBought(random.nextBoolean())
                .build();

        assertThat(Payload.of(checkout, writer))
                .usingRecursiveComparison()
                .isEqualTo(Payload.of(Request.newBuilder().setCheckout(checkout).build()));
    }

    /** Only a checkout with an offer has the last two. */
    @Test
    void noFieldHasBeenAddedThatItWouldLeaveOut() {
        assertThat(Checkout.getDescriptor().getFields())
                .extracting("name")
                .containsExactlyInAnyOrder(
                        "basket", "expected_total", "reference", "clear_cart", "clear_bought", "offer", "terms");
        assertThat(Basket.getDescriptor().getFields()).hasSize(2);
        assertThat(Item.getDescriptor().getFields()).hasSize(2);
    }

    private static long number(Random random) {
        return random.nextLong() >> random.nextInt(Long.SIZE);
    }

    private static String text(Random random) {
        int limit = new int[] {0x80, 0x81, 0x100, 0x20000}[random.nextInt(4)];
        return random.ints(random.nextInt(1 << random.nextInt(9)), 0, limit)
                .filter(point -> Character.getType(point) != Character.SURROGATE)
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
    }
}
