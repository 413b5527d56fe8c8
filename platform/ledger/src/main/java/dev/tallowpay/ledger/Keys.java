package dev.tallowpay.ledger;

import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.KeyState;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.CloseKey;
import dev.tallowpay.store.api.v4.Decision;
import dev.tallowpay.store.api.v4.KeyStatus;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.api.v4.Write;

/** How a caller learns what became of a write whose outcome was unknown. */
final class Keys {
    private Keys() {}

    static void lookUp(Exchange exchange) {
        Query.Builder query =
                Query.newBuilder().setLookUpKey(Names.text(exchange.view().key().text()));
        exchange.query(exchange.view().caller(), query, bytes -> lookedUp(exchange, bytes));
    }

    /** No later write can change a decision, so old data may tell it too. */
    private static void lookedUp(Exchange exchange, Span bytes) {
        Answer answer = Trusted.parse(Answer.parser(), bytes);
        KeyStatus key = answer.getFindings().getKey();
        if (!answer.hasFindings()) {
            exchange.passOnRejection(bytes);
        } else if (!key.getReferredTo().isEmpty()) {
            new ReferredKey(exchange, key.getReferredTo(), 0, 0).lookUp(there -> lookedUp(exchange, there));
        } else {
            KeyState state = switch (key.getState()) {
                case OPEN -> KeyState.KEY_STATE_OPEN;
                case APPLIED -> KeyState.KEY_STATE_APPLIED;
                case NOT_APPLIED -> KeyState.KEY_STATE_NOT_APPLIED;
                case UNRECOGNIZED -> throw new IllegalStateException("not the state of a key: " + key.getStateValue());
            };
            report(exchange, state, key.getRequestId());
        }
    }

    /** Closing is a log entry, so an attempt still on its way either came before it or never takes effect. */
    static void close(Exchange exchange) {
        exchange.send(
                exchange.beginWrite(0).presentSpan(Write.CLOSE_KEY_FIELD_NUMBER, Span.EMPTY),
                bytes -> closed(exchange, bytes));
    }

    private static void closed(Exchange exchange, Span bytes) {
        Answer answer = Trusted.parse(Answer.parser(), bytes);
        Decision decision = answer.getDecision();
        if (!answer.hasDecision()) {
            exchange.passOnRejection(bytes);
        } else if (decision.getApplied().hasReferredTo()) {
            ReferredKey.of(exchange, answer)
                    .decide(
                            Write.newBuilder().setCloseKey(CloseKey.getDefaultInstance()),
                            there -> closed(exchange, there));
        } else {
            report(
                    exchange,
                    decision.hasApplied() ? KeyState.KEY_STATE_APPLIED : KeyState.KEY_STATE_NOT_APPLIED,
                    decision.getRequestId());
        }
    }

    private static void report(Exchange exchange, KeyState state, Text decidedBy) {
        exchange.answer(Response.newBuilder().setKeyState(state).setRequestId(Names.spell(decidedBy)));
    }
}
