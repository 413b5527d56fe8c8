package dev.tallowpay.tiers;

import dev.tallowpay.domain.Party;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.rpc.sim.VirtualTime;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Findings;
import dev.tallowpay.store.api.v4.Move;
import dev.tallowpay.store.api.v4.MoveStep;
import dev.tallowpay.store.api.v4.Nothing;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Tick;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.requests.RequestHeads;
import dev.tallowpay.store.state.LogEntry;
import dev.tallowpay.store.state.PromptHistory;
import dev.tallowpay.store.state.StateMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/** One shard's real state machine, with no replication. */
final class Shard implements AutoCloseable {
    private static final long START_MS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

    interface Observer extends BiConsumer<Call, Request> {}

    final Host host;

    private final VirtualTime time;
    private final StateMachine state;

    Shard(VirtualTime time, Path folder, int shard, int shards, Observer served) throws IOException {
        this.time = time;
        state = PromptHistory.openState(folder, shard, shards);
        state.enterFormat(KnownCommands.NEWEST_FORMAT);
        // As a leader opens its term.
        state.apply(new LogEntry(1, 1, 0, START_MS, List.of()), false);
        host = new Host(time);
        host.handler = (call, done) -> {
            byte[] answer = serve(call.body());
            served.accept(call, call.as(Request.parser()));
            done.accept(new Reply.Answer(answer));
        };
        host.every(Duration.ofMillis(100), state::maintain);
        host.every(
                Duration.ofSeconds(1),
                () -> command(Command.newBuilder().setTick(Tick.newBuilder().setEpoch(time.nanos() | 1))));
    }

    /** Returns what takes the shard back to its present data. */
    Rollback copyTo(Path folder) throws IOException {
        state.checkpoint(folder);
        return () -> state.restore(folder, () -> false);
    }

    interface Rollback {
        void run() throws IOException;
    }

    void give(Move move) {
        command(Command.newBuilder().setMove(MoveStep.newBuilder().setGive(move)));
    }

    Placement placement() {
        return Placement.parse(query(Query.newBuilder().setStanding(Nothing.getDefaultInstance()))
                .getStanding()
                .getGiving()
                .getPlacement());
    }

    /** Empty unless the shopper's slot is open here. */
    Optional<Long> balanceOf(String shopper) {
        return Optional.of(query(Query.newBuilder()
                        .setOwner(Names.shopper(Party.SHOPPER.id(shopper)))
                        .setAccount(Nothing.getDefaultInstance())))
                .filter(Findings::hasAccount)
                .map(findings -> findings.getAccount().getBalance());
    }

    void command(Command.Builder command) {
        serve(Request.newBuilder().setCommand(command).build().toByteArray());
    }

    Findings query(Query.Builder query) {
        Request request = Request.newBuilder()
                .setOpeningCredit(World.OPENING_CREDIT)
                .setQuery(query)
                .build();
        return Trusted.parse(Answer.parser(), serve(request.toByteArray())).getFindings();
    }

    byte[] serve(byte[] request) {
        return RequestHeads.isCommand(request)
                ? state.apply(
                                new LogEntry(
                                        state.appliedIndex() + 1,
                                        1,
                                        time.elapsedMillis(),
                                        START_MS + time.elapsedMillis(),
                                        List.of(request)),
                                true)
                        .getFirst()
                : state.read(request, time.elapsedMillis());
    }

    @Override
    public void close() {
        state.close();
    }
}
