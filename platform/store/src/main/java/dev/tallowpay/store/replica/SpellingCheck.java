package dev.tallowpay.store.replica;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.StoreResponse;
import dev.tallowpay.store.state.OldSpellings;
import dev.tallowpay.store.state.StateMachine;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Stands before a leader's handler while its shard may have {@link OldSpellings}. It reads a key before it lets a command
 * settle it. Those spellings never change, so nothing can come in between. Use on the loop.
 *
 * @param state gives the state machine's latest status
 */
record SpellingCheck(Supplier<Map<String, Object>> state, Service replica) implements Service {
    @Override
    public void call(Call call, Consumer<Reply> done) {
        if (!StateMachine.isWrite(call.body()) || !OldSpellings.possibleIn(state.get())) {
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
        if (!request.getTransaction().hasOnce() && !request.hasTransfer() && !request.hasCloseKey()) {
            replica.call(call, done);
            return;
        }
        byte[] question =
                StoreRequest.newBuilder().setIfSettled(request).build().toByteArray();
        replica.call(new Call(call.context(), call.shard(), question), reply -> {
            if (isOpen(reply)) {
                replica.call(call, done);
            } else {
                done.accept(reply);
            }
        });
    }

    private static boolean isOpen(Reply reply) {
        return reply instanceof Reply.Answer answer
                && answer.as(StoreResponse.parser()).getDecision().getState() == Decision.State.HISTORY_LOST;
    }
}
