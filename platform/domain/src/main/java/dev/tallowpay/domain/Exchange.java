package dev.tallowpay.domain;

import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Standing;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.Found;
import dev.tallowpay.store.api.OnceKey;
import dev.tallowpay.store.api.Query;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.StoreResponse;
import dev.tallowpay.store.api.Transaction;
import dev.tallowpay.store.api.Transfer;
import java.lang.System.Logger.Level;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One attempt as a tier handles it: the request, the way to answer, and the one call that it may make
 * to its caller's shard. Whatever that call gets in place of an answer goes back up unchanged, so a
 * tier can never turn "unknown" into "refused".
 */
public record Exchange(Call call, Request request, Service store, Consumer<Reply> done) {
    private static final System.Logger LOG = System.getLogger(Exchange.class.getName());

    /** Gives each call to the handler from now on, and tells callers so. */
    public static void serve(Node node, Consumer<Exchange> handler) {
        node.serve(service(node, handler));
        node.advertise(Standing.SERVING);
    }

    /** For a node that serves other calls too. */
    public static Service service(Node node, Consumer<Exchange> handler) {
        Service store = node.dependency(Tier.STORE);
        return (call, done) -> handler.accept(new Exchange(call, call.as(Request.parser()), store, done));
    }

    public void answer(Response.Builder response) {
        done.accept(Reply.Answer.of(response.build()));
    }

    /** Only for an attempt that has sent no write. */
    public void refuse(Cause cause) {
        done.accept(new Reply.Refused(cause));
    }

    /**
     * Decides the request's key by the first branch that holds; the last one must always hold.
     *
     * @param applied fills in the result of an applied key. It also runs for replays, so it may use
     *     only the decision and what the fingerprint covers. In return the store need not keep results.
     */
    public void write(BiConsumer<Response.Builder, Decision> applied, Branch.Builder... branches) {
        Transaction.Builder transaction =
                Transaction.newBuilder().setOwner(request.getCaller()).setOnce(once());
        for (Branch.Builder branch : branches) {
            transaction.addBranches(branch);
        }
        ask(StoreRequest.newBuilder().setTransaction(transaction), answer -> decided(answer.getDecision(), applied));
    }

    /** Like {@link #write}, for a write that is only a transfer from the caller. */
    public void transfer(BiConsumer<Response.Builder, Decision> applied, Transfer.Builder transfer) {
        ask(
                StoreRequest.newBuilder().setTransfer(transfer.setOnce(once())),
                answer -> decided(answer.getDecision(), applied));
    }

    private OnceKey.Builder once() {
        return OnceKey.newBuilder()
                .setKey(request.getKey())
                .setFingerprint(request.getFingerprint())
                .setRequestId(request.getRequestId())
                .setExpires(!Requests.movesMoney(request.getOperationCase()));
    }

    /** Reads the caller's own data. */
    public void read(Read read, Function<Found, Response.Builder> result) {
        Query.Builder query = Query.newBuilder().setOwner(request.getCaller()).addReads(read);
        ask(
                StoreRequest.newBuilder().setQuery(query),
                answer -> answer(result.apply(answer.getFindings().getFound(0))));
    }

    public void ask(StoreRequest.Builder question, Consumer<StoreResponse> answered) {
        store.call(new Call(call.context(), call.shard(), question.build().toByteArray()), reply -> {
            if (!(reply instanceof Reply.Answer answer)) {
                done.accept(reply);
                return;
            }
            StoreResponse response = answer.as(StoreResponse.parser());
            if (response.hasInvalid()) {
                LOG.log(Level.ERROR, "The store turned down a checked request: {0}", response.getInvalid());
                refuse(Cause.UNAVAILABLE);
            } else {
                answered.accept(response);
            }
        });
    }

    private void decided(Decision decision, BiConsumer<Response.Builder, Decision> applied) {
        Response.Builder response =
                Response.newBuilder().setReplayed(decision.getReplayed()).setRequestId(decision.getRequestId());
        switch (decision.getState()) {
            case APPLIED -> applied.accept(response, decision);
            case DECLINED -> response.setDecline(Trusted.parse(Decline.parser(), decision.getResult()));
            case CLOSED -> response.setDecline(Decline.newBuilder().setReason(Decline.Reason.KEY_CLOSED));
            case OPEN -> response.setRejection(Trusted.parse(Rejection.parser(), decision.getResult()));
            case MISMATCH ->
                response.clear().setRejection(Rejection.newBuilder().setReason(Rejection.Reason.KEY_REUSED));
            case HISTORY_LOST -> response.setRejection(Rejection.newBuilder().setReason(Rejection.Reason.HISTORY_LOST));
            case BACKLOGGED -> {
                // Not OVERLOADED: the shard still has room for other callers' writes.
                refuse(Cause.UNFAIR);
                return;
            }
            case UNRECOGNIZED -> throw new IllegalStateException("unknown decision " + decision.getStateValue());
        }
        answer(response);
    }
}
