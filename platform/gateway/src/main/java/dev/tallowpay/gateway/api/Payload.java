package dev.tallowpay.gateway.api;

import dev.tallowpay.domain.Basket;
import dev.tallowpay.domain.Checkout;
import dev.tallowpay.domain.Item;
import dev.tallowpay.domain.Operation;
import dev.tallowpay.domain.Request;
import dev.tallowpay.rpc.wire.FieldWriter;

/**
 * What an attempt asks of the inner tiers, with what admission weighs it by.
 *
 * @param bytes a serialised {@link Request} that has nothing but its operation
 * @param merchant empty if it concerns none
 * @param lines of a basket, or the entries of a page
 * @param offerKey the version of the key that signed its offer; 0 without one
 * @param offerIssuedS of the token that made that offer
 */
@SuppressWarnings("ArrayRecordComponent") // Handed on, and never compared.
record Payload(byte[] bytes, String merchant, int lines, int offerKey, long offerIssuedS) {
    static Payload of(Request request) {
        Operation operation = Operation.of(request.getOperationCase());
        return new Payload(request.toByteArray(), operation.merchantOf(request), operation.linesOf(request), 0, 0);
    }

    /**
     * The same for a checkout without an offer, in a third of the time. Fingerprints are kept, so the bytes must be the very ones
     * that the generated classes write.
     */
    static Payload of(Checkout checkout, FieldWriter writer) {
        Basket basket = checkout.getBasket();
        writer.begin(Request.CHECKOUT_FIELD_NUMBER)
                .begin(Checkout.BASKET_FIELD_NUMBER)
                .text(Basket.MERCHANT_FIELD_NUMBER, basket.getMerchant());
        for (int line = 0; line < basket.getItemsCount(); line++) {
            Item item = basket.getItems(line);
            writer.begin(Basket.ITEMS_FIELD_NUMBER)
                    .text(Item.SKU_FIELD_NUMBER, item.getSku())
                    .integer(Item.QUANTITY_FIELD_NUMBER, item.getQuantity())
                    .end();
        }
        writer.end()
                .integer(Checkout.EXPECTED_TOTAL_FIELD_NUMBER, checkout.getExpectedTotal())
                .text(Checkout.REFERENCE_FIELD_NUMBER, checkout.getReference())
                .integer(Checkout.CLEAR_CART_FIELD_NUMBER, checkout.getClearCart() ? 1 : 0)
                .integer(Checkout.CLEAR_BOUGHT_FIELD_NUMBER, checkout.getClearBought() ? 1 : 0);
        return new Payload(writer.end().finish(), basket.getMerchant(), basket.getItemsCount(), 0, 0);
    }
}
