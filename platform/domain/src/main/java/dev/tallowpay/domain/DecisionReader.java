package dev.tallowpay.domain;

import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Decision;
import java.util.function.Consumer;

/** Answers a write with what the store decided. */
record DecisionReader(Exchange exchange, Success success) implements Consumer<Span> {
    @Override
    public void accept(Span decision) {
        long state = Decision.State.OPEN_VALUE;
        long replayed = 0;
        Span requestId = Span.EMPTY;
        Span found = Span.EMPTY;
        Span sentReference = Span.EMPTY;
        Success result = success;
        for (var field = new FieldReader(decision); field.next(); ) {
            switch (field.number()) {
                case Decision.STATE_FIELD_NUMBER -> state = field.integer();
                case Decision.REPLAYED_FIELD_NUMBER -> replayed = field.integer();
                case Decision.REQUEST_ID_FIELD_NUMBER -> requestId = field.span();
                case Decision.FOUND_FIELD_NUMBER -> found = field.span();
                case Decision.KEY_FIELD_NUMBER -> result = success.under(field.span());
                case Decision.SENT_REFERENCE_FIELD_NUMBER -> sentReference = field.span();
                default -> {}
            }
        }
        if (state == Decision.State.APPLIED_VALUE) {
            FieldWriter response = exchange.writer()
                    .integer(Response.REPLAYED_FIELD_NUMBER, replayed)
                    .span(Response.REQUEST_ID_FIELD_NUMBER, requestId);
            (replayed == 0 ? result : result.replayed(sentReference)).writeTo(response, found);
            exchange.answer(response);
        } else {
            notApplied(Trusted.parse(Decision.parser(), decision));
        }
    }

    private void notApplied(Decision decision) {
        Response.Builder response =
                Response.newBuilder().setReplayed(decision.getReplayed()).setRequestId(decision.getRequestId());
        switch (decision.getState()) {
            case DECLINED -> response.setDecline(Trusted.parse(Decline.parser(), decision.getResult()));
            case CLOSED -> response.setDecline(Decline.newBuilder().setReason(Decline.Reason.KEY_CLOSED));
            case OPEN -> response.setRejection(Trusted.parse(Rejection.parser(), decision.getResult()));
            case MISMATCH ->
                response.clear().setRejection(Rejection.newBuilder().setReason(Rejection.Reason.KEY_REUSED));
            case HISTORY_LOST -> response.setRejection(Rejection.newBuilder().setReason(Rejection.Reason.HISTORY_LOST));
            case BACKLOGGED -> {
                if (!decision.getCold()) {
                    // Not OVERLOADED: the shard still has room for other callers' writes.
                    exchange.refuse(Cause.UNFAIR);
                    return;
                }
                response.setRejection(Rejection.newBuilder().setReason(Rejection.Reason.ORDER_NOT_SETTLED));
            }
            case APPLIED, UNRECOGNIZED ->
                throw new IllegalStateException("unexpected decision " + decision.getStateValue());
        }
        exchange.answer(response);
    }
}
