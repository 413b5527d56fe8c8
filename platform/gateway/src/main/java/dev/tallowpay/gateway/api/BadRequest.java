package dev.tallowpay.gateway.api;

/** A request that goes no further than the gateway. It has no stack trace, since a flood of them must be cheap. */
final class BadRequest extends Exception {
    private static final long serialVersionUID = 1;

    final Problem problem;
    final String detail;

    BadRequest(Problem problem, String detail) {
        super(detail, null, false, false);
        this.problem = problem;
        this.detail = detail;
    }
}
