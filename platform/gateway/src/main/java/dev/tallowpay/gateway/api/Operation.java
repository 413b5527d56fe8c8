package dev.tallowpay.gateway.api;

import dev.tallowpay.domain.Request;

/**
 * What an attempt asks of the inner tiers, with what admission weighs it by.
 *
 * @param bytes a serialised {@link Request} that has nothing but its operation
 * @param merchant empty if it concerns none
 * @param lines of a basket, or the entries of a page
 */
@SuppressWarnings("ArrayRecordComponent") // Handed on, and never compared.
record Operation(byte[] bytes, String merchant, int lines) {
    static Operation of(Request request) {
        return new Operation(request.toByteArray(), merchantOf(request), linesOf(request));
    }

    private static String merchantOf(Request request) {
        return switch (request.getOperationCase()) {
            case CHECKOUT -> request.getCheckout().getBasket().getMerchant();
            case QUOTE -> request.getQuote().getMerchant();
            case SHOW_PRODUCT -> request.getShowProduct().getMerchant();
            case ADD_TO_CART -> request.getAddToCart().getMerchant();
            case REMOVE_FROM_CART -> request.getRemoveFromCart().getMerchant();
            default -> "";
        };
    }

    private static int linesOf(Request request) {
        return switch (request.getOperationCase()) {
            case CHECKOUT -> request.getCheckout().getBasket().getItemsCount();
            case QUOTE -> request.getQuote().getItemsCount();
            case LIST_ORDERS -> request.getListOrders().getLimit();
            case LIST_EVENTS -> request.getListEvents().getLimit();
            default -> 1;
        };
    }
}
