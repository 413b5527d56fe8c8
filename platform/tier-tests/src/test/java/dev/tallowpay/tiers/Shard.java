package dev.tallowpay.tiers;

import dev.tallowpay.domain.Party;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.rpc.sim.VirtualTime;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Archived;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Events;
import dev.tallowpay.store.api.v4.EventsQuery;
import dev.tallowpay.store.api.v4.FeedQuery;
import dev.tallowpay.store.api.v4.Findings;
import dev.tallowpay.store.api.v4.Move;
import dev.tallowpay.store.api.v4.MoveStep;
import dev.tallowpay.store.api.v4.Nothing;
import dev.tallowpay.store.api.v4.ObjectRef;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Tick;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.history.History;
import dev.tallowpay.store.history.LocalSegment;
import dev.tallowpay.store.requests.Answers;
import dev.tallowpay.store.requests.RequestHeads;
import dev.tallowpay.store.requests.TickRequest;
import dev.tallowpay.store.state.LogEntry;
import dev.tallowpay.store.state.StateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;

/** One shard's real state machine, with no replication. */
final class Shard implements AutoCloseable {
    static final long START_MS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

    interface Observer extends BiConsumer<Call, Request> {}

    final Host host;

    long clockAheadMs;

    /** A leader that is in doubt about its history logs none. */
    boolean ticks = true;

    /** Changes the feed's queries as they come. */
    UnaryOperator<FeedQuery.Builder> feedQueries = UnaryOperator.identity();

    private final VirtualTime time;
    private final StateMachine state;
    private final Map<ObjectRef, byte[]> archive;
    private long term = 1;

    Shard(VirtualTime time, StateMachine state, Map<ObjectRef, byte[]> archive, Observer served) {
        this.time = time;
        this.state = state;
        this.archive = archive;
        state.enterFormat(KnownCommands.NEWEST_FORMAT);
        // As a leader opens its term.
        state.apply(new LogEntry(1, 1, 0, START_MS, List.of()), false);
        host = new Host(time);
        host.handler = (call, done) -> {
            Request request = call.as(Request.parser());
            byte[] answer = serve(request.getQuery().hasFeed() ? changed(request) : call.body());
            served.accept(call, request);
            Reply reply = new Reply.Answer(answer);
            done.accept(RequestHeads.asksForTheClock(call.body()) ? Answers.withClock(reply, clockMs()) : reply);
        };
        host.every(Duration.ofMillis(100), state::maintain);
        host.every(Duration.ofSeconds(1), this::tick);
        host.every(Duration.ofMillis(50), () -> {
            if (state.tickAfter().isZero()) {
                tick();
            }
        });
    }

    long clockMs() {
        return START_MS + time.elapsedMillis() + clockAheadMs;
    }

    long timeMs() {
        return state.timeMs();
    }

    private void tick() {
        if (ticks) {
            command(Command.newBuilder().setTick(Tick.newBuilder().setEpoch(time.nanos() | 1)));
        }
    }

    private byte[] changed(Request feedQuery) {
        Request.Builder request = feedQuery.toBuilder();
        request.getQueryBuilder().setFeed(feedQueries.apply(feedQuery.getQuery().getFeed().toBuilder()));
        return request.build().toByteArray();
    }

    void restart() throws IOException {
        state.close();
        state.reopen();
    }

    void retireKeysBefore(int version) {
        state.raiseTokenFloor(version);
    }

    void elect() {
        term++;
        apply(List.of());
    }

    /** As a cut does. */
    void endMillisecond() {
        serve(TickRequest.noEarlierThan(state.timeMs() + 1).build().toByteArray());
    }

    void archiveAll() throws IOException {
        History history = state.history().orElseThrow();
        for (LocalSegment segment : history.localSegments()) {
            ObjectRef object = ObjectRef.newBuilder()
                    .setSha256(segment.copy().getSha256())
                    .setBytes(segment.copy().getBytes())
                    .build();
            archive.put(object, Files.readAllBytes(segment.file()));
            command(Command.newBuilder()
                    .setArchived(Archived.newBuilder()
                            .setSegment(segment.id())
                            .setObject(object)
                            .addAllGaps(segment.copy().getGapsList())));
            history.dropLocalCopy(segment.id());
        }
        history.awaitChanges();
    }

    /** Empty unless the merchant's slot is open here. */
    Optional<Events> eventsOf(String merchant, long after) {
        return Optional.of(query(Query.newBuilder()
                        .setOwner(Names.merchant(Party.MERCHANT.id(merchant)))
                        .setEvents(EventsQuery.newBuilder().setCursor(after).setLimit(1_000))))
                .filter(Findings::hasEvents)
                .map(Findings::getEvents);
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
                ? apply(List.of(request)).getFirst()
                : state.read(request, time.elapsedMillis());
    }

    private List<byte[]> apply(List<byte[]> commands) {
        long index = state.appliedIndex() + 1;
        return state.apply(
                new LogEntry(
                        index,
                        term,
                        time.elapsedMillis(),
                        clockMs(),
                        0,
                        commands,
                        Objects.hash(index, term, time.nanos()),
                        LogEntry.checkoutsAmong(commands)),
                true);
    }

    @Override
    public void close() {
        state.close();
    }
}
