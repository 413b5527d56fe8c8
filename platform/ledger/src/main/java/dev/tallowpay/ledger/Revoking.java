package dev.tallowpay.ledger;

import dev.tallowpay.domain.Background;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Response;
import dev.tallowpay.domain.SentCredit;
import dev.tallowpay.domain.SlotRound;
import dev.tallowpay.domain.Success;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.EndOffers;
import dev.tallowpay.store.api.v4.Write;
import java.util.concurrent.TimeUnit;

/** A revocation is decided under its operator's key, and goes to its subject's shard as a credit would. */
final class Revoking {
    private Revoking() {}

    static void revoke(Exchange exchange) {
        String subject = exchange.request().getRevoke().getSubject();
        Write write = Write.newBuilder().setRevoke(Party.inStore(subject)).build();
        exchange.send(
                exchange.beginWrite(0).fields(Span.of(write.toByteArray())),
                decided ->
                        exchange.answer(revoked(exchange, subject, Trusted.parse(Answer.parser(), decided)), decided));
    }

    /** An offer is paid on its shopper's shard, so all must hear of a revoked operator. A replay tries again. */
    static void endOffers(Background store, Exchange exchange, SentCredit revocation, Runnable ended) {
        EndOffers.Builder end = EndOffers.newBuilder()
                .setOperator(Party.OPERATOR.id(revocation.getPayee()))
                .setBeforeS(revocation.getRevokedBeforeS());
        SlotRound.run(store, exchange.routing(), Command.newBuilder().setEndOffers(end), everywhere -> {
            if (everywhere) {
                ended.run();
            } else {
                // A refusal would hold back the other callers of the operator's shard.
                exchange.answer(Rejection.Reason.PRICES_UNAVAILABLE);
            }
        });
    }

    private static Success revoked(Exchange exchange, String subject, Answer answer) {
        long beforeS = answer.getDecision().getApplied().getRevokedBeforeS();
        // A replay has only the shard's time, which may be far from the clock that dated the revocation.
        long clockMs = answer.getClockMs() == 0 ? answer.getTimeMs() : answer.getClockMs();
        SentCredit sent = SentCredit.newBuilder()
                .setPayer(exchange.view().caller().text())
                .setPayee(subject)
                .setSentByMs(answer.getDecision().getReplayed() ? answer.getTimeMs() : 0)
                .setRevokedBeforeS(beforeS)
                .setEarlyMs(Math.min(1_000, TimeUnit.SECONDS.toMillis(beforeS) - clockMs))
                .setEndsOffers(exchange.view().hasWarrant() && Party.of(subject) == Party.OPERATOR)
                .build();
        return (response, _) -> response.presentSpan(Response.AWAITED_FIELD_NUMBER, Span.of(sent.toByteArray()))
                .presentSpan(Response.REVOKED_FIELD_NUMBER, exchange.view().operation());
    }
}
