package dev.tallowpay.gateway.api;

import java.util.Locale;

/** Every kind of error that the API answers with. */
enum Problem {
    MALFORMED_REQUEST(400, "The request is not valid HTTP"),
    MALFORMED_JSON(400, "The body is not valid JSON"),
    INVALID_FIELD(400, "A value is missing or not allowed"),
    INVALID_HEADER(400, "A header is not valid"),
    MISSING_KEY(400, "A write needs an Idempotency-Key"),
    TOTAL_TOO_LARGE(400, "The total is too large"),
    PART_TOO_WIDE(400, "A part of the feed lies on too many shards"),
    MISSING_TOKEN(401, "A bearer token is needed"),
    INVALID_TOKEN(401, "The token is not valid"),
    EXPIRED_TOKEN(401, "The token has expired"),
    INSUFFICIENT_FUNDS(402, "The balance is too low"),
    FORBIDDEN(403, "This kind of caller may not do that"),
    INVALID_OFFER(403, "The offer is not valid for this caller"),
    OFFER_REQUIRED(403, "A checkout needs an offer"),
    NO_SUCH_PATH(404, "There is no such path"),
    UNKNOWN_PRODUCT(404, "There is no such product"),
    UNKNOWN_ORDER(404, "There is no such order"),
    WRONG_METHOD(405, "The path does not take this method"),
    TOO_SLOW(408, "The request took too long to arrive"),
    TOTAL_DIFFERS(409, "The total differs from the expected total"),
    REFUND_EXCEEDS_PAYMENT(409, "Refunds would exceed what was paid"),
    CART_FULL(409, "The cart is full"),
    ISSUE_LIMIT_REACHED(409, "No more money can be issued"),
    OUT_OF_STOCK(409, "Too few units are left"),
    STOCK_OUT_OF_RANGE(409, "The stock would be below zero, or too large"),
    PRODUCT_UNLIMITED(409, "The product has no stock to change"),
    HOLD_ENDED(409, "The order is not held"),
    CAPTURE_EXCEEDS_HOLD(409, "The amount is more than is held"),
    OFFER_EXPIRED(409, "The offer has expired"),
    KEY_CLOSED(410, "The key is closed"),
    PRECONDITION_FAILED(412, "The API has no conditional requests"),
    BODY_TOO_LARGE(413, "The body is too large"),
    TARGET_TOO_LONG(414, "The path and query are too long"),
    ENCODED_BODY(415, "The body is compressed"),
    KEY_REUSED(422, "The key was used for another request"),
    UNFAIR(429, "The caller or merchant has more than its share"),
    RETRY_BUDGET(429, "The retry budget is spent"),
    HEADERS_TOO_LARGE(431, "The headers are too large"),
    OVERLOADED(503, "The service is overloaded"),
    STALLED(503, "A service that this request needs has stalled"),
    UNAVAILABLE(503, "A service that this request needs is unavailable"),
    ORDER_NOT_SETTLED(503, "The order has not reached the merchant's account"),
    HISTORY_LOST(503, "A store group that this request needs has lost data"),
    UNREAD(503, "The request waited too long for the gateway"),
    EXPIRED(504, "The deadline passed");

    final int status;
    final String title;
    final String code = name().toLowerCase(Locale.ROOT);

    Problem(int status, String title) {
        this.status = status;
        this.title = title;
    }

    /** Whether one copy of a write can get this 4xx, and an equal copy a moment earlier can have taken effect. */
    boolean dependsOnTheMoment() {
        return switch (this) {
            case INVALID_TOKEN, EXPIRED_TOKEN, FORBIDDEN, UNKNOWN_PRODUCT, UNKNOWN_ORDER, TOTAL_TOO_LARGE, TOO_SLOW ->
                true;
            case INVALID_OFFER, OFFER_REQUIRED -> true;
            default -> false;
        };
    }

    BadRequest because(String detail) {
        return new BadRequest(this, detail);
    }
}
