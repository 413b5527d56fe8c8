package dev.tallowpay.domain;

import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Findings;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Whereabouts;
import dev.tallowpay.store.api.v4.Write;
import java.lang.System.Logger.Level;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * One attempt as a tier handles it: the request, the way to answer, and the calls that it makes to the store, one at a time.
 * Only the last may settle its key. Whatever that call gets in place of an answer goes back up unchanged, so a
 * tier can never turn "unknown" into "refused".
 *
 * @param writer the node's one writer. Finish a message before calling anything that may write another.
 * @param openingCredit 0 on a node that neither moves nor reads money
 */
public record Exchange(
        Call call,
        RequestView view,
        Service store,
        Routing routing,
        FieldWriter writer,
        long openingCredit,
        Consumer<Reply> done) {
    private static final System.Logger LOG = System.getLogger(Exchange.class.getName());

    /** Gives each call to the handler. */
    public static Service service(Node node, Routing routing, long openingCredit, Consumer<Exchange> handler) {
        Service store = node.dependency(Tier.STORE);
        var writer = new FieldWriter();
        return (call, done) -> handler.accept(
                new Exchange(call, RequestView.of(call.body()), store, routing, writer, openingCredit, done));
    }

    /** The same request, under another context or with another taker of its reply. */
    public Exchange with(Call sameBody, Consumer<Reply> taker) {
        return new Exchange(sameBody, view, store, routing, writer, openingCredit, taker);
    }

    /** Another request of the same attempt. */
    public Exchange about(dev.tallowpay.domain.Request other) {
        byte[] body = other.toByteArray();
        return new Exchange(
                new Call(call.context(), call.shard(), body),
                RequestView.of(body),
                store,
                routing,
                writer,
                openingCredit,
                done);
    }

    /** Parses the whole request, each time. Operations that are common read the {@link #view}. */
    public dev.tallowpay.domain.Request request() {
        return call.as(dev.tallowpay.domain.Request.parser());
    }

    public void answer(Response.Builder response) {
        done.accept(Reply.Answer.of(response.build()));
    }

    public void answer(FieldWriter response) {
        done.accept(new Reply.Answer(response.finish()));
    }

    public void answer(Rejection.Reason reason) {
        answer(Response.newBuilder().setRejection(Rejection.newBuilder().setReason(reason)));
    }

    /** Only for an attempt that has sent no write. */
    public void refuse(Cause cause) {
        done.accept(new Reply.Refused(cause));
    }

    /** Decides the request's key. The write needs nothing but its kind. */
    public void write(Success success, Write.Builder write) {
        decide(success, beginWrite(0).fields(Span.of(write.build().toByteArray())));
    }

    /** Like {@link #write}. The function is given the shard's time if the write was a replay, and else 0. */
    public void writeNotingReplay(LongFunction<Success> success, Write.Builder write) {
        send(beginWrite(0).fields(Span.of(write.build().toByteArray())), bytes -> {
            Answer answer = Trusted.parse(Answer.parser(), bytes);
            answer(success.apply(answer.getDecision().getReplayed() ? answer.getTimeMs() : 0), bytes);
        });
    }

    /** Answers with what the store has decided, for a caller of {@link #send}. */
    public void answer(Success success, Span decided) {
        new DecisionReader(this, success).accept(decided);
    }

    /** Turns this attempt down and leaves the key open. A settled key still gets its first result. */
    public void reject(Success success, Rejection rejection) {
        decide(success, beginWrite(0).presentSpan(Write.REJECT_FIELD_NUMBER, Span.of(rejection.toByteArray())));
    }

    /**
     * Begins a {@link Write} under the request's key, for the caller to write its kind and pass to {@link #decide}.
     *
     * @param afterMs the time of the answer that it was made from, or 0
     */
    public FieldWriter beginWrite(long afterMs) {
        writer.integer(Request.OPENING_CREDIT_FIELD_NUMBER, openingCredit)
                .integer(Request.AFTER_MS_FIELD_NUMBER, afterMs)
                .begin(Request.COMMAND_FIELD_NUMBER)
                .begin(Command.WRITE_FIELD_NUMBER);
        return view.writeKey(Party.write(writer, Write.OWNER_FIELD_NUMBER, view.caller()), Write.KEY_FIELD_NUMBER);
    }

    public void decide(Success success, FieldWriter write) {
        send(write, new DecisionReader(this, success));
    }

    /** Like {@link #ask}, for what {@link #beginWrite} has begun. */
    public void send(FieldWriter write, Consumer<Span> answered) {
        write.fixed64(Write.EPOCH_FIELD_NUMBER, ThreadLocalRandom.current().nextLong() | 1);
        view.writeWarrant(write, Write.WARRANT_FIELD_NUMBER);
        ask(view.caller(), write.end().end().finish(), answered);
    }

    /** Reads the caller's own data. Unless that is rejected, or old, the consumer is given the {@link Findings}, and must answer. */
    public void read(Query.Builder query, Consumer<Span> found) {
        query(view.caller(), query, answer -> {
            if (FieldReader.integerOf(answer, Answer.FROM_OLD_DATA_FIELD_NUMBER) == 0) {
                passOn(answer, found);
            } else {
                passOn(answer, _ -> answer(Rejection.Reason.HISTORY_LOST));
            }
        });
    }

    /** Like {@link #read}, for what no later write can change, so that old data may tell it too. */
    public void readFinal(Query.Builder query, Consumer<Span> found) {
        query(view.caller(), query, answer -> passOn(answer, found));
    }

    private void passOn(Span answer, Consumer<Span> found) {
        var findings = new FieldReader(answer);
        if (findings.seek(Answer.FINDINGS_FIELD_NUMBER)) {
            found.accept(findings.span());
        } else {
            passOnRejection(answer);
        }
    }

    /** Answers with what a read finds, as it is. */
    public void relay(Query.Builder query, int responseField) {
        read(query, findings -> {
            var found = new FieldReader(findings);
            answer(writer.presentSpan(responseField, found.next() ? found.span() : Span.EMPTY));
        });
    }

    /** Like {@link #ask}, for a query that lacks its owner. */
    public void query(Span subject, Query.Builder query, Consumer<Span> answered) {
        writer.integer(Request.OPENING_CREDIT_FIELD_NUMBER, openingCredit).begin(Request.QUERY_FIELD_NUMBER);
        Party.write(writer, Query.OWNER_FIELD_NUMBER, subject)
                .fields(Span.of(query.build().toByteArray()));
        ask(subject, writer.end().finish(), answered);
    }

    /** Sends a {@link Request} to the subject's shard. The consumer is given the {@link Answer}, and must answer. */
    public void ask(Span subject, byte[] question, Consumer<Span> answered) {
        send(Placement.slotOf(subject.array(), subject.offset(), subject.length()), question, answered, 0);
    }

    /** Says that there is no such thing, which old data cannot know. */
    public void deny(Rejection.Reason unknown, boolean fromOldData) {
        answer(fromOldData ? Rejection.Reason.HISTORY_LOST : unknown);
    }

    /** Ends the attempt as the store's {@link Answer} says, which did nothing. */
    public void passOnRejection(Span answer) {
        Answer parsed = Trusted.parse(Answer.parser(), answer);
        var rejection = parsed.getRejection();
        switch (rejection.getReason()) {
            // Not OVERLOADED: the shard still has room for other callers.
            case BACKLOGGED -> refuse(Cause.UNFAIR);
            case COLD -> {
                if (Operation.of(view.operationCase()).changesAnOrder()) {
                    answer(Rejection.Reason.ARCHIVE_UNAVAILABLE);
                } else {
                    refuse(Cause.UNFAIR);
                }
            }
            case RESERVATION_FENCED, KEY_RESERVING, STOCK_UNAVAILABLE -> answer(Rejection.Reason.PRICES_UNAVAILABLE);
            case UNKNOWN_ORDER -> deny(Rejection.Reason.UNKNOWN_ORDER, parsed.getFromOldData());
            case UNKNOWN_CURSOR -> deny(Rejection.Reason.UNKNOWN_CURSOR, parsed.getFromOldData());
            case REASON_UNSPECIFIED, UNRECOGNIZED ->
                throw new IllegalStateException("an unexpected answer from the store");
            default ->
                answer(Response.newBuilder()
                        .setRejection(Rejection.newBuilder()
                                .setReasonValue(rejection.getReasonValue())
                                .setSubject(rejection.getSku())));
        }
    }

    /** The call's own shard is only the gateway's belief. */
    private void send(int slot, byte[] question, Consumer<Span> answered, int waits) {
        Call asked = new Call(call.context(), routing.shardOfSlot(slot), question);
        store.call(asked, new Question(this, asked, slot, waits, answered));
    }

    private record Question(Exchange exchange, Call asked, int slot, int waits, Consumer<Span> answered)
            implements Consumer<Reply> {
        @Override
        public void accept(Reply reply) {
            if (!(reply instanceof Reply.Answer(byte[] body))) {
                exchange.done.accept(reply);
                return;
            }
            Span answer = Span.of(body);
            for (var field = new FieldReader(answer); field.next(); ) {
                if (field.number() == Answer.INVALID_FIELD_NUMBER) {
                    LOG.log(
                            Level.ERROR,
                            "The store turned down a checked request: {0}",
                            field.span().text());
                    exchange.refuse(Cause.UNAVAILABLE);
                    return;
                }
                if (field.number() == Answer.NOT_HERE_FIELD_NUMBER) {
                    lookElsewhere(Trusted.parse(Whereabouts.parser(), field.span()));
                    return;
                }
            }
            answered.accept(answer);
        }

        private void lookElsewhere(Whereabouts whereabouts) {
            exchange.routing.learn(whereabouts);
            if (!exchange.routing.tryAgain(
                    slot, asked.shard(), waits, more -> exchange.send(slot, asked.body(), answered, more))) {
                // Not OVERLOADED: the shard still has room for other callers.
                exchange.refuse(Cause.UNFAIR);
            }
        }
    }
}
