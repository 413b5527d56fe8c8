package dev.tallowpay.ledger;

import com.google.protobuf.ByteString;
import dev.tallowpay.domain.Background;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Nothing;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Response;
import dev.tallowpay.domain.Routing;
import dev.tallowpay.domain.SentCredit;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.CreditQuery;
import dev.tallowpay.store.api.v4.Findings;
import dev.tallowpay.store.api.v4.Query;
import java.time.Duration;

/**
 * Answers a call once a credit is in its payee's account. Only the payee's shard can say so: a receipt may be for a credit that
 * was passed on after a move, and the payer may have left the outbox behind. A credit that is still missing once settlement is
 * {@linkplain Completeness complete} through its time went with lost history.
 */
final class CreditWatch {
    /** About one trip of another relay, which may have had the credit with it. */
    private static final Duration FIRST_PAUSE = Duration.ofMillis(4);

    private static final Duration LONGEST_PAUSE = Duration.ofMillis(250);

    private final Loop loop;
    private final Background store;
    private final Settlement settlement;
    private final Completeness completeness;

    CreditWatch(Background store, Settlement settlement, Completeness completeness) {
        this.completeness = completeness;
        this.store = store;
        this.loop = store.node().loop();
        this.settlement = settlement;
    }

    /** The exchange's caller is the payee. It ends without an answer when a read fails, as any does after the deadline. */
    void await(Exchange exchange, SentCredit credit) {
        if (!credit.getShopper().isEmpty()) {
            // So that its copy of the order shows the refund at once too, when all is well.
            Routing routing = exchange.routing();
            settlement.hurry(
                    routing.shardOf(credit.getPayer()),
                    routing.shardOf(Party.SHOPPER.subject(credit.getShopper())),
                    () -> {});
        }
        hurry(exchange, credit, FIRST_PAUSE);
    }

    private void hurry(Exchange exchange, SentCredit credit, Duration pause) {
        Routing routing = exchange.routing();
        settlement.hurry(routing.shardOf(credit.getPayer()), routing.shardOf(credit.getPayee()), () -> {
            if (credit.getSentByMs() != 0 && pause.equals(LONGEST_PAUSE)) {
                completeness.beforeRead(throughMs -> look(exchange, credit, pause, credit.getSentByMs() < throughMs));
            } else {
                look(exchange, credit, pause, false);
            }
        });
    }

    private void look(Exchange exchange, SentCredit credit, Duration pause, boolean settled) {
        CreditQuery.Builder query = CreditQuery.newBuilder()
                .setPayer(
                        credit.getShopper().isEmpty()
                                ? Party.inStore(credit.getPayer())
                                : Names.shopper(credit.getShopper()))
                .setSerial(ByteString.fromHex(credit.getReference()))
                .setRefundVersion(credit.getRefundVersion())
                .setRefundedMs(credit.getRefundedMs())
                .setRevokedBeforeS(credit.getRevokedBeforeS());
        exchange.readFinal(Query.newBuilder().setFindCredit(query), findings -> {
            if (Trusted.parse(Findings.parser(), findings).getCreditFound()) {
                Runnable arrived =
                        () -> exchange.answer(Response.newBuilder().setCreditArrived(Nothing.getDefaultInstance()));
                if (credit.getEndsOffers()) {
                    Revoking.endOffers(store, exchange, credit, arrived);
                } else {
                    arrived.run();
                }
            } else if (settled) {
                exchange.answer(Response.newBuilder().setCreditLost(true));
            } else {
                Duration doubled = pause.multipliedBy(2);
                Duration next = doubled.compareTo(LONGEST_PAUSE) < 0 ? doubled : LONGEST_PAUSE;
                loop.after(pause, () -> hurry(exchange, credit, next));
            }
        });
    }
}
