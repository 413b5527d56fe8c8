package dev.tallowpay.ledger;

import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;

/** Calls of another shard than the caller's. Passed on as it is, its refusal would hold back all callers of the caller's shard. */
final class OtherShards {
    private OtherShards() {}

    static Exchange forCallsOf(Exchange exchange) {
        return exchange.with(exchange.call(), failure -> {
            if (failure instanceof Reply.Refused(Cause cause) && cause != Cause.EXPIRED && cause != Cause.KEY_RETIRED) {
                exchange.answer(Rejection.Reason.PRICES_UNAVAILABLE);
            } else {
                exchange.done().accept(failure);
            }
        });
    }
}
