package dev.tallowpay.store.replica;

import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.Findings;
import dev.tallowpay.store.api.Query;
import dev.tallowpay.store.api.SoleCredit;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.StoreResponse;
import dev.tallowpay.store.api.Transaction;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Stands before a leader's handler, and follows up a transaction that has a {@link SoleCredit} and in which no branch held.
 * It takes a read and a second entry, because a replica of 0.4.0 must decide each entry as the others do. Only the last
 * step can have an effect, so its reply is the reply to the call. Use on the loop.
 */
public record SoleCreditCheck(Service replica) implements Service {
    private static final byte[] UNDECIDED = StoreResponse.newBuilder()
            .setDecision(Decision.getDefaultInstance())
            .build()
            .toByteArray();

    @Override
    public void call(Call call, Consumer<Reply> done) {
        replica.call(call, reply -> {
            if (reply instanceof Reply.Answer(byte[] body) && Arrays.equals(body, UNDECIDED)) {
                followUp(call, reply, done);
            } else {
                done.accept(reply);
            }
        });
    }

    private void followUp(Call call, Reply undecided, Consumer<Reply> done) {
        Transaction transaction = call.as(StoreRequest.parser()).getTransaction();
        if (!transaction.hasIfSoleCredit()) {
            done.accept(undecided);
            return;
        }
        Query.Builder query = Query.newBuilder()
                .setOwner(transaction.getOwner())
                .setCreditReference(transaction.getIfSoleCredit().getReference());
        step(call, StoreRequest.newBuilder().setQuery(query), reply -> {
            if (!(reply instanceof Reply.Answer answer)) {
                done.accept(reply);
                return;
            }
            StoreResponse response = answer.as(StoreResponse.parser());
            if (response.hasFindings() && response.getFindings().getCreditsCount() <= 1) {
                step(
                        call,
                        StoreRequest.newBuilder().setTransaction(extended(transaction, response.getFindings())),
                        done);
            } else {
                done.accept(undecided);
            }
        });
    }

    private static Transaction.Builder extended(Transaction transaction, Findings findings) {
        SoleCredit sole = transaction.getIfSoleCredit();
        Transaction.Builder extended = transaction.toBuilder().clearIfSoleCredit();
        if (findings.getCreditsCount() == 0 || !findings.getCreditsMayLackFormat1()) {
            return extended.addBranches(sole.getBranch());
        }
        sole.getProofsList()
                .forEach(proof ->
                        extended.addBranches(sole.getBranch().toBuilder().addConditions(proof)));
        return extended;
    }

    private void step(Call call, StoreRequest.Builder request, Consumer<Reply> done) {
        replica.call(new Call(call.context(), call.shard(), request.build().toByteArray()), done);
    }
}
