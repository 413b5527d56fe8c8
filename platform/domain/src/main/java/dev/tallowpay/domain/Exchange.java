package dev.tallowpay.domain;

import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Standing;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Findings;
import dev.tallowpay.store.api.Found;
import dev.tallowpay.store.api.Holding;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Query;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.SoleCredit;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.StoreResponse;
import dev.tallowpay.store.api.Transaction;
import java.lang.System.Logger.Level;
import java.util.function.Consumer;

/**
 * One attempt as a tier handles it: the request, the way to answer, and the calls that it makes, one at a time,
 * to its caller's shard. Only the last may have an effect. Whatever a call gets in place of an answer goes back up unchanged, so a
 * tier can never turn "unknown" into "refused".
 *
 * @param writer the node's one writer. Finish a message before calling anything that may write another.
 */
public record Exchange(
        Call call, RequestView view, Service store, Routing routing, FieldWriter writer, Consumer<Reply> done) {
    private static final System.Logger LOG = System.getLogger(Exchange.class.getName());

    /** Gives each call to the handler from now on, and tells callers so. */
    public static void serve(Node node, Consumer<Exchange> handler) {
        node.serve(service(node, new Routing(node), handler));
        node.advertise(Standing.SERVING);
    }

    /** For a node that serves other calls too. */
    public static Service service(Node node, Routing routing, Consumer<Exchange> handler) {
        Service store = node.dependency(Tier.STORE);
        var writer = new FieldWriter();
        return (call, done) ->
                handler.accept(new Exchange(call, RequestView.of(call.body()), store, routing, writer, done));
    }

    /** The same request, under another context or with another taker of its reply. */
    public Exchange with(Call sameBody, Consumer<Reply> taker) {
        return new Exchange(sameBody, view, store, routing, writer, taker);
    }

    /** Parses the whole request, each time. Operations that are common read the {@link #view}. */
    public Request request() {
        return call.as(Request.parser());
    }

    public void answer(Response.Builder response) {
        done.accept(Reply.Answer.of(response.build()));
    }

    public void answer(FieldWriter response) {
        done.accept(new Reply.Answer(response.finish()));
    }

    /** Only for an attempt that has sent no write. */
    public void refuse(Cause cause) {
        done.accept(new Reply.Refused(cause));
    }

    /** Decides the request's key by the first branch that holds; the last one must always hold. */
    public void write(Success success, Branch.Builder... branches) {
        decide(success, transaction(branches).end().finish());
    }

    /** Like {@link #write}, but if no branch holds then nothing was done, and {@code undecided} must answer. */
    public void tryWrite(Success success, Runnable undecided, Branch.Builder... branches) {
        tryToDecide(success, undecided, transaction(branches).end().finish());
    }

    /** The same, with a last resort that the store tries before it gives up. */
    public void tryWrite(Success success, Runnable undecided, SoleCredit lastResort, Branch.Builder... branches) {
        FieldWriter transaction = transaction(branches)
                .presentSpan(Transaction.IF_SOLE_CREDIT_FIELD_NUMBER, Span.of(lastResort.toByteArray()));
        tryToDecide(success, undecided, transaction.end().finish());
    }

    private void tryToDecide(Success success, Runnable undecided, byte[] command) {
        ask(command, decision -> {
            if (new FieldReader(decision).next()) {
                new DecisionReader(this, success).accept(decision);
            } else {
                undecided.run();
            }
        });
    }

    private FieldWriter transaction(Branch.Builder... branches) {
        beginTransaction();
        for (Branch.Builder branch : branches) {
            writer.presentSpan(
                    Transaction.BRANCHES_FIELD_NUMBER, Span.of(branch.build().toByteArray()));
        }
        return writer;
    }

    /** Begins a {@link StoreRequest} with a transaction under the request's key, for the caller to write its branches. */
    public FieldWriter beginTransaction() {
        writer.begin(StoreRequest.TRANSACTION_FIELD_NUMBER).span(Transaction.OWNER_FIELD_NUMBER, view.caller());
        return view.writeOnceKey(writer.begin(Transaction.ONCE_FIELD_NUMBER)).end();
    }

    /** Decides the request's key by a {@link StoreRequest} that is written already. */
    public void decide(Success success, byte[] command) {
        ask(command, new DecisionReader(this, success));
    }

    /** Reads the caller's own data. The consumer is given a {@link Found}, and must answer. */
    public void read(Read read, Consumer<Span> found) {
        writer.begin(StoreRequest.QUERY_FIELD_NUMBER)
                .span(Query.OWNER_FIELD_NUMBER, view.caller())
                .presentSpan(Query.READS_FIELD_NUMBER, Span.of(read.toByteArray()));
        ask(writer.end().finish(), findings -> found.accept(FieldReader.spanOf(findings, Findings.FOUND_FIELD_NUMBER)));
    }

    /** Sends a {@link StoreRequest}. The consumer is given the message in the {@link StoreResponse}, and must answer. */
    public void ask(byte[] question, Consumer<Span> answered) {
        send(question, answered, 0);
    }

    /** The call's own shard is only the gateway's belief. */
    private void send(byte[] question, Consumer<Span> answered, int waits) {
        int slot = Placement.slotOf(view.caller().toByteArray());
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
            var kind = new FieldReader(Span.of(body));
            if (!kind.next()) {
                throw new IllegalStateException("an empty answer from the store");
            }
            if (kind.number() == StoreResponse.INVALID_FIELD_NUMBER) {
                LOG.log(
                        Level.ERROR,
                        "The store turned down a checked request: {0}",
                        kind.span().text());
                exchange.refuse(Cause.UNAVAILABLE);
            } else if (kind.number() == StoreResponse.NOT_HERE_FIELD_NUMBER) {
                lookElsewhere(Trusted.parse(Holding.parser(), kind.span()));
            } else {
                answered.accept(kind.span());
            }
        }

        private void lookElsewhere(Holding holding) {
            exchange.routing.learn(holding);
            if (!exchange.routing.tryAgain(
                    slot, asked.shard(), waits, more -> exchange.send(asked.body(), answered, more))) {
                // Not OVERLOADED: the shard still has room for other callers.
                exchange.refuse(Cause.UNFAIR);
            }
        }
    }
}
