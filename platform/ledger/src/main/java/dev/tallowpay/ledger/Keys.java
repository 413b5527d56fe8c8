package dev.tallowpay.ledger;

import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.KeyState;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.KeyRef;
import dev.tallowpay.store.api.StoreRequest;

/** How a caller learns what became of a write whose outcome was unknown. */
final class Keys {
    private Keys() {}

    static void lookUp(Exchange exchange) {
        report(exchange, StoreRequest.newBuilder().setLookUpKey(key(exchange.request())));
    }

    /** Closing is a log entry, so an attempt still on its way either came before it or never takes effect. */
    static void close(Exchange exchange) {
        report(exchange, StoreRequest.newBuilder().setCloseKey(key(exchange.request())));
    }

    private static KeyRef.Builder key(Request request) {
        return KeyRef.newBuilder()
                .setOwner(request.getCaller())
                .setKey(request.getKey())
                .setRequestId(request.getRequestId());
    }

    private static void report(Exchange exchange, StoreRequest.Builder question) {
        exchange.ask(question.build().toByteArray(), answer -> {
            Decision decision = Trusted.parse(Decision.parser(), answer);
            exchange.answer(
                    decision.getState() == Decision.State.HISTORY_LOST
                            ? Response.newBuilder()
                                    .setRejection(Rejection.newBuilder().setReason(Rejection.Reason.HISTORY_LOST))
                            : Response.newBuilder().setKeyState(state(decision)).setRequestId(decision.getRequestId()));
        });
    }

    private static KeyState state(Decision decision) {
        return switch (decision.getState()) {
            case OPEN -> KeyState.KEY_STATE_OPEN;
            case APPLIED -> KeyState.KEY_STATE_APPLIED;
            case DECLINED, CLOSED -> KeyState.KEY_STATE_NOT_APPLIED;
            case MISMATCH, BACKLOGGED, HISTORY_LOST, UNRECOGNIZED ->
                throw new IllegalStateException("not the state of a key: " + decision.getStateValue());
        };
    }
}
