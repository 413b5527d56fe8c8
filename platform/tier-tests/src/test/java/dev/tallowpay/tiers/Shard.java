package dev.tallowpay.tiers;

import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.rpc.sim.VirtualTime;
import dev.tallowpay.store.api.Found;
import dev.tallowpay.store.api.Giving;
import dev.tallowpay.store.api.Move;
import dev.tallowpay.store.api.Query;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.StoreResponse;
import dev.tallowpay.store.api.Transfers;
import dev.tallowpay.store.replica.SoleCreditCheck;
import dev.tallowpay.store.state.RocksStateMachine;
import dev.tallowpay.store.state.StateMachine;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/** One shard's real state machine, with no replication. */
final class Shard implements AutoCloseable {
    final Host host;

    private final VirtualTime time;
    private final StateMachine state;

    Shard(VirtualTime time, Path folder, int shard, int shards, BiConsumer<Call, StoreRequest> served)
            throws IOException {
        this.time = time;
        state = RocksStateMachine.open(folder, shard, shards, new PrometheusRegistry());
        // As a leader opens its term.
        state.apply(1, 1, 0, List.of(), false);
        host = new Host(time);
        var leader = new SoleCreditCheck((call, done) -> done.accept(new Reply.Answer(serve(call.body()))));
        host.handler = (call, done) -> leader.call(call, reply -> {
            served.accept(call, call.as(StoreRequest.parser()));
            done.accept(reply);
        });
        host.every(Duration.ofMillis(100), state::maintain);
    }

    /** Returns what takes the shard back to its present data. */
    Rollback copyTo(Path folder) throws IOException {
        state.checkpoint(folder);
        return () -> state.restore(folder, () -> false);
    }

    void beganInFormat1() {
        state.beganInFormat1();
    }

    interface Rollback {
        void run() throws IOException;
    }

    Giving give(Move move) {
        return Trusted.parse(
                        StoreResponse.parser(),
                        serve(StoreRequest.newBuilder().setGive(move).build().toByteArray()))
                .getGiving();
    }

    /** Empty unless the owner's slot is open here. An account that has not moved counts as 0. */
    Optional<Long> balanceOf(String owner) {
        Query.Builder query =
                Query.newBuilder().setOwner(owner).addReads(Read.newBuilder().setCounter(Transfers.balance(0)));
        byte[] response =
                serve(StoreRequest.newBuilder().setQuery(query).build().toByteArray());
        return Trusted.parse(StoreResponse.parser(), response).getFindings().getFoundList().stream()
                .map(Found::getNumber)
                .findAny();
    }

    byte[] serve(byte[] request) {
        return StateMachine.isWrite(request)
                ? state.apply(state.appliedIndex() + 1, 1, time.elapsedMillis(), List.of(request), true)
                        .getFirst()
                : state.read(request, time.elapsedMillis());
    }

    @Override
    public void close() {
        state.close();
    }
}
