package dev.tallowpay.harness.load;

import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Request;

/**
 * What one organic request says: on the wire, and in the history.
 *
 * @param basket whether the body opens with the basket that the record describes, which a caller who waits need not hold
 * @param bodyStart the rest of the body up to its last number, which is the record's amount; or all of a body without one
 */
record Ask(
        Kind kind, int caller, String method, String path, boolean basket, String bodyStart, Request.Builder record) {
    boolean alterable() {
        return bodyStart.endsWith(":");
    }

    /** Whether it is an offer's checkout, whose key is the offer's id. */
    boolean paysOffer() {
        return !record.getOfferId().isEmpty();
    }

    /** The same purchase as a new request. */
    Ask anew() {
        Request.Builder fresh = record.clone();
        return new Ask(kind, caller, method, path, basket, bodyStart, fresh);
    }
}
