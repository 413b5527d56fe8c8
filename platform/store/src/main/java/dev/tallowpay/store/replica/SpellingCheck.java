package dev.tallowpay.store.replica;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.KeyRef;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.StoreResponse;
import dev.tallowpay.store.api.Transaction;
import dev.tallowpay.store.api.Transfers;
import dev.tallowpay.store.state.OldSpellings;
import dev.tallowpay.store.state.StateMachine;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Stands before a leader's handler while its shard may have {@link OldSpellings}. It reads a key before it lets a command
 * settle it. Those spellings never change, so nothing can come in between: a new key with spaces is marked first, and is
 * never one of them. Use on the loop.
 *
 * @param state gives the state machine's latest status
 */
record SpellingCheck(Supplier<Map<String, Object>> state, Service replica) implements Service {
    @Override
    public void call(Call call, Consumer<Reply> done) {
        if (!StateMachine.isWrite(call.body()) || !OldSpellings.needsMarks(state.get())) {
            replica.call(call, done);
            return;
        }
        try {
            check(call, StoreRequest.parseFrom(call.body()), done);
        } catch (InvalidProtocolBufferException malformed) {
            replica.call(call, done);
        }
    }

    private void check(Call call, StoreRequest request, Consumer<Reply> done) {
        Optional<KeyRef> key = keyOf(request);
        Optional<KeyRef> mark = key.flatMap(OldSpellings::markOf);
        Runnable write = () -> replica.call(call, done);
        if (mark.isPresent()) {
            StoreRequest marking =
                    StoreRequest.newBuilder().setCloseKey(mark.get()).build();
            ifOpen(call, request, done, () -> onlyIf(call, marking, Decision.State.CLOSED, done, write));
        } else if (key.isPresent() && OldSpellings.possibleIn(state.get())) {
            ifOpen(call, request, done, write);
        } else {
            write.run();
        }
    }

    private void ifOpen(Call call, StoreRequest request, Consumer<Reply> done, Runnable next) {
        StoreRequest question = StoreRequest.newBuilder().setIfSettled(request).build();
        onlyIf(call, question, Decision.State.HISTORY_LOST, done, next);
    }

    /** Any other reply to this step is the reply to the call. */
    private void onlyIf(Call call, StoreRequest step, Decision.State wanted, Consumer<Reply> done, Runnable next) {
        replica.call(new Call(call.context(), call.shard(), step.toByteArray()), reply -> {
            if (reply instanceof Reply.Answer answer
                    && answer.as(StoreResponse.parser()).getDecision().getState() == wanted) {
                next.run();
            } else {
                done.accept(reply);
            }
        });
    }

    private static Optional<KeyRef> keyOf(StoreRequest request) {
        if (request.hasCloseKey()) {
            return Optional.of(request.getCloseKey());
        }
        Transaction transaction =
                request.hasTransfer() ? Transfers.asTransaction(request.getTransfer()) : request.getTransaction();
        return transaction.hasOnce()
                ? Optional.of(KeyRef.newBuilder()
                        .setOwner(transaction.getOwner())
                        .setKey(transaction.getOnce().getKey())
                        .build())
                : Optional.empty();
    }
}
