package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.count;
import static dev.tallowpay.store.state.Build.query;
import static dev.tallowpay.store.state.Build.total;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.Found;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.StoreResponse;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A state machine under test, spoken to in messages, with a log time that the test moves. */
final class Replica implements AutoCloseable {
    static final MemoryBudget ROOMY = MemoryBudget.forHeap(256 << 20);

    private final Path folder;
    private final ShardId id;
    private final MemoryBudget memory;
    private final int hashBits;
    private PrometheusRegistry metrics = new PrometheusRegistry();
    private StateMachine state;
    private long nowMillis;
    private long term = 1;

    Replica(Path folder, int shard, int shards) throws IOException {
        this(folder, shard, shards, ROOMY);
    }

    Replica(Path folder, int shard, int shards, MemoryBudget memory) throws IOException {
        this(folder, shard, shards, memory, IndexBlock.HASH_BITS);
    }

    Replica(Path folder, int shard, int shards, MemoryBudget memory, int hashBits) throws IOException {
        this.hashBits = hashBits;
        this.folder = folder;
        this.id = new ShardId(shard, new Placement(shards));
        this.memory = memory;
        this.state = open();
        this.nowMillis = state.appliedTimeMillis();
    }

    StateMachine state() {
        return state;
    }

    void beginTerm() {
        term = state.appliedTerm() + 1;
        applyEntry(List.of());
    }

    void pass(long millis) {
        nowMillis += millis;
    }

    List<StoreResponse> applyEntry(List<StoreRequest> commands) {
        List<byte[]> entry = commands.stream().map(StoreRequest::toByteArray).toList();
        return state.apply(state.appliedIndex() + 1, term, nowMillis, entry, true).stream()
                .map(Replica::response)
                .toList();
    }

    /** Through the log or as a read, as a leader would. */
    StoreResponse ask(StoreRequest request) {
        byte[] bytes = request.toByteArray();
        return StateMachine.isWrite(bytes)
                ? applyEntry(List.of(request)).getFirst()
                : response(state.read(bytes, nowMillis));
    }

    Decision decide(StoreRequest request) {
        StoreResponse response = ask(request);
        assertThat(response.hasDecision()).as("%s", response).isTrue();
        return response.getDecision();
    }

    Found find(String owner, Read read) {
        return ask(query(owner, read)).getFindings().getFound(0);
    }

    long balance(String owner) {
        return find(owner, count(total(0, 0))).getNumber();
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
        StateMachine opened = new RocksStateMachine(folder, id, memory, hashBits, metrics);
        opened.reopen();
        return opened;
    }

    static StoreResponse response(byte[] answer) {
        return Records.parse(StoreResponse.parser(), answer);
    }
}
