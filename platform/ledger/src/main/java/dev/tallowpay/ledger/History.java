package dev.tallowpay.ledger;

import dev.tallowpay.domain.Background;
import dev.tallowpay.domain.EventWaits;
import dev.tallowpay.domain.Events;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Page;
import dev.tallowpay.domain.Response;
import dev.tallowpay.domain.Watched;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.EventsQuery;
import dev.tallowpay.store.api.v4.Findings;
import dev.tallowpay.store.api.v4.Query;

/**
 * Each party's events, one for every movement of its money. A cursor has an event's sequence, so a page costs the same however
 * long the history is.
 */
final class History {
    private final Background store;
    private final Completeness completeness;

    History(Background store, Completeness completeness) {
        this.store = store;
        this.completeness = completeness;
    }

    void listEvents(Exchange exchange) {
        Page page = Trusted.parse(Page.parser(), exchange.view().operation());
        Query.Builder query = Query.newBuilder()
                .setEvents(EventsQuery.newBuilder()
                        .setCursor(page.getAfter())
                        .setDigest(page.getAfterDigest())
                        .setLimit(page.getLimit()));
        completeness.beforeRead(throughMs -> exchange.query(exchange.view().caller(), query, answer -> {
            var findings = new FieldReader(answer);
            if (!findings.seek(Answer.FINDINGS_FIELD_NUMBER)) {
                exchange.passOnRejection(answer);
                return;
            }
            boolean current = FieldReader.integerOf(answer, Answer.FROM_OLD_DATA_FIELD_NUMBER) == 0
                    && FieldReader.integerOf(answer, Answer.UNRECONCILED_FIELD_NUMBER) == 0;
            Span events = FieldReader.spanOf(findings.span(), Findings.EVENTS_FIELD_NUMBER);
            boolean last = FieldReader.integerOf(events, Events.MORE_FIELD_NUMBER) == 0;
            exchange.answer(exchange.writer()
                    .begin(Response.EVENTS_FIELD_NUMBER)
                    .fields(events)
                    .integer(Events.COMPLETE_THROUGH_MS_FIELD_NUMBER, last && current ? throughMs : 0)
                    .end());
        }));
    }

    /** For a gateway's {@link EventWaits}. */
    void watch(Exchange exchange) {
        Query.Builder query = Query.newBuilder().setSequences(exchange.request().getWatch());
        completeness.beforeRead(throughMs -> store.ask(
                exchange.call().shard(),
                query,
                answer -> {
                    if (!answer.hasFindings()) {
                        exchange.refuse(Cause.UNAVAILABLE);
                        return;
                    }
                    exchange.answer(Response.newBuilder()
                            .setWatched(Watched.newBuilder()
                                    .setSequences(answer.getFindings().getSequences())
                                    .setCompleteThroughMs(Orders.mayLackSome(answer) ? 0 : throughMs)));
                },
                exchange::refuse));
    }
}
