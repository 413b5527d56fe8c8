package dev.tallowpay.domain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.CheckoutFingerprints;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** If the store's fingerprints ceased to be the gateway's, nothing would fail but each checkout would keep 16 bytes more. */
class CheckoutFingerprintsTest {
    private final CheckoutFingerprints fingerprints = new CheckoutFingerprints();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void itFindsTheWayOfEveryShortCheckoutAndOfNoLongOne(int way) {
        for (int length = 0; length < 200; length++) {
            Checkout.Builder checkout = checkout("x".repeat(length / 2), "r".repeat(length - length / 2));
            boolean isShort = checkout.build().getSerializedSize() + 2 <= 126;

            assertThat(wayOf(checkout.setClearCart(way == 1).setClearBought(way == 2)))
                    .isEqualTo(isShort ? way : CheckoutFingerprints.NO_WAY);
        }
    }

    @Test
    void itFindsNoWayForAnotherRequest() {
        assertThat(wayOf(checkout("sku-2", "").setOffer("signed"))).isEqualTo(CheckoutFingerprints.NO_WAY);
    }

    private static Checkout.Builder checkout(String sku, String reference) {
        Basket.Builder basket = Basket.newBuilder()
                .setMerchant("m1")
                .addItems(Item.newBuilder().setSku("sku-1").setQuantity(300))
                .addItems(Item.newBuilder().setSku(sku).setQuantity(1));
        return Checkout.newBuilder().setBasket(basket).setExpectedTotal(2598).setReference(reference);
    }

    private int wayOf(Checkout.Builder checkout) {
        byte[] merchant = checkout.getBasket().getMerchant().getBytes(UTF_8);
        fingerprints.begin(merchant, 0, merchant.length);
        for (Item item : checkout.getBasket().getItemsList()) {
            byte[] sku = item.getSku().getBytes(UTF_8);
            fingerprints.addItem(sku, 0, sku.length, (int) item.getQuantity());
        }
        byte[] reference = checkout.getReference().getBytes(UTF_8);
        fingerprints.end(checkout.getExpectedTotal(), reference, 0, reference.length);
        return fingerprints.wayOf(
                Requests.fingerprint(Request.newBuilder().setCheckout(checkout)).toByteArray(), 0);
    }
}
