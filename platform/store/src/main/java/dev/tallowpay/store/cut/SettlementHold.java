package dev.tallowpay.store.cut;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.store.state.StateMachine;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Stands before a replica's handler, and turns away other shards' credits while a cut is taken. They wait in their
 * outboxes; everything else goes on. A hold ends by itself, in case its command has died. Use on the loop.
 */
final class SettlementHold implements Service {
    private final Service replica;
    private final Clock clock;
    private final Map<String, Long> endsByCut = new HashMap<>();
    private int delivering;
    private CompletableFuture<Boolean> quiet = new CompletableFuture<>();

    SettlementHold(Service replica, Clock clock) {
        this.replica = replica;
        this.clock = clock;
    }

    /** Completes when the credits that were taken before have been applied, or given up. */
    CompletableFuture<Boolean> begin(String cut, Duration longest) {
        endsByCut.put(cut, clock.nanos() + longest.toNanos());
        return delivering == 0 ? CompletableFuture.completedFuture(true) : quiet;
    }

    void end(String cut) {
        endsByCut.remove(cut);
    }

    @Override
    public void call(Call call, Consumer<Reply> done) {
        if (!StateMachine.isDelivery(call.body())) {
            replica.call(call, done);
        } else if (held()) {
            done.accept(new Reply.Refused(Cause.OVERLOADED));
        } else {
            delivering++;
            replica.call(call, reply -> {
                done.accept(reply);
                delivered();
            });
        }
    }

    private boolean held() {
        long now = clock.nanos();
        endsByCut.values().removeIf(end -> now - end >= 0);
        return !endsByCut.isEmpty();
    }

    private void delivered() {
        if (--delivering == 0) {
            CompletableFuture<Boolean> awaited = quiet;
            quiet = new CompletableFuture<>();
            awaited.complete(true);
        }
    }
}
