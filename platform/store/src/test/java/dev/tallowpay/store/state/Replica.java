package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.account;
import static dev.tallowpay.store.state.Build.acknowledge;
import static dev.tallowpay.store.state.Build.deliver;
import static dev.tallowpay.store.state.Build.events;
import static dev.tallowpay.store.state.Build.gainOf;
import static dev.tallowpay.store.state.Build.pull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Pulled;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Archived;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Events;
import dev.tallowpay.store.api.v4.ObjectRef;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.history.History;
import dev.tallowpay.store.history.LocalSegment;
import dev.tallowpay.store.moves.ShardId;
import dev.tallowpay.store.table.MemoryBudget;
import dev.tallowpay.store.table.Records;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** A state machine under test, spoken to in messages, with a log time that the test moves. */
public final class Replica implements AutoCloseable {
    public static final MemoryBudget ROOMY = MemoryBudget.forHeap(256 << 20);

    private final Path folder;
    private final ShardId id;
    private final MemoryBudget memory;
    private final Histories histories;

    private PrometheusRegistry metrics = new PrometheusRegistry();
    private StateMachine state;
    private int format = KnownCommands.NEWEST_FORMAT;
    private long nowMillis;
    private long term = 1;

    Replica(Path folder, int shard, int shards) throws IOException {
        this(folder, shard, shards, ROOMY);
    }

    Replica(Path folder, int shard, int shards, MemoryBudget memory) throws IOException {

        this(folder, shard, shards, memory, PromptHistory.HISTORIES);
    }

    Replica(Path folder, int shard, int shards, MemoryBudget memory, Histories histories) throws IOException {
        this.histories = histories;
        this.folder = folder;
        this.id = new ShardId(shard, new Placement(shards));
        this.memory = memory;
        this.state = open();
        this.nowMillis = state.appliedTimeMillis();
    }

    StateMachine state() {
        return state;
    }

    /** As its leader would, from the next entry on. */
    void stamp(int inForce) {
        format = inForce;
    }

    void beginTerm() {
        term = state.appliedTerm() + 1;
        applyEntry(List.of());
    }

    void pass(long millis) {
        nowMillis += millis;
    }

    /** Each replica searches history for these by itself. */
    List<Answer> applyEntry(List<Request> commands) {
        return apply(commands.stream().map(Request::toByteArray).toList());
    }

    List<Answer> apply(List<byte[]> commands) {
        return apply(new LogEntry(state.appliedIndex() + 1, term, nowMillis, 0, commands), true).stream()
                .map(Replica::response)
                .toList();
    }

    List<byte[]> apply(LogEntry entry, boolean answer) {
        state.enterFormat(format);
        return state.apply(entry, answer);
    }

    /** As a leader would log it. */
    byte[] prepare(Request command) {
        AtomicBoolean first = new AtomicBoolean(true);
        return NotInMemory.await(() -> state.prepare(command.toByteArray(), first.getAndSet(false)));
    }

    Answer asLeader(Request command) {
        return apply(List.of(prepare(command))).getFirst();
    }

    /** Seals, drops the local copy as if the segment were archived, and starts again. */
    void archiveAll() throws IOException {
        ask(Build.seal());
        asLeader(Build.tick());
        History history = state().history().orElseThrow();
        LocalSegment segment = history.localSegments().getFirst();
        Archived.Builder archived = Archived.newBuilder()
                .setSegment(segment.id())
                .setObject(ObjectRef.newBuilder()
                        .setSha256(segment.copy().getSha256())
                        .setBytes(segment.copy().getBytes()));
        asLeader(Build.command(Command.newBuilder().setArchived(archived)));
        history.dropLocalCopy(segment.id());
        history.awaitChanges();
        reopen();
    }

    /** Through the log or as a read. */
    Answer ask(Request request) {
        return request.hasCommand()
                ? applyEntry(List.of(request)).getFirst()
                : response(state.read(request.toByteArray(), nowMillis));
    }

    record Answered(Answer answer, int rounds) {}

    /** The answer is that of the try which got one. Before another, a flush or merge may add a table that is not cached. */
    Answered readFromMemory(Request request) {
        for (int rounds = 0; ; rounds++) {
            try {
                return new Answered(response(state.read(request.toByteArray(), nowMillis, true)), rounds);
            } catch (NotInMemory e) {
                assertThat(rounds).as("rounds of %s", request).isLessThan(16);
                e.fetches().forEach(fetch -> fetch.read().run());
            }
        }
    }

    Outcome decide(Request request) {
        return Outcome.of(ask(request));
    }

    /** What it has gained. */
    long balance(String owner) {
        return gainOf(owner, ask(account(owner)).getFindings().getAccount());
    }

    /** Of all its entries, in order. */
    List<String> references(String owner) {
        List<String> references = new ArrayList<>();
        Events page;
        do {
            page = ask(events(owner, references.size(), 1000)).getFindings().getEvents();
            page.getEventsList()
                    .forEach(event -> references.add(event.getEntry().getReference()));
        } while (page.getMore());
        return references;
    }

    /** Carries what it has for the only other shard. */
    void settleWith(Replica other) {
        Pulled pulled = ask(pull(0)).getFindings().getPulled();
        for (Parcel parcel : Stream.concat(pulled.getParcelsList().stream(), pulled.getComparisonsList().stream())
                .toList()) {
            ask(acknowledge(other.ask(deliver(parcel)).getReceipts().getReceiptsList()));
        }
    }

    double gauge(String name) {
        state.maintain();
        return ((GaugeSnapshot) metrics.scrape(name::equals).get(0))
                .getDataPoints()
                .getFirst()
                .getValue();
    }

    double counter(String name) {
        return ((CounterSnapshot) metrics.scrape(name::equals).get(0))
                .getDataPoints()
                .getFirst()
                .getValue();
    }

    void reopen() throws IOException {
        state.close();
        state = open();
    }

    @Override
    public void close() {
        state.close();
    }

    private StateMachine open() throws IOException {
        metrics = new PrometheusRegistry();
        StateMachine opened = new RocksStateMachine(folder, id, memory, histories, metrics);
        opened.reopen();
        return opened;
    }

    static Answer response(byte[] answer) {
        return Records.parse(Answer.parser(), answer);
    }
}
