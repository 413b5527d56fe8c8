package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.moves.ShardId;
import dev.tallowpay.store.requests.RequestHeads;
import dev.tallowpay.store.table.MemoryBudget;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A log that never fails, and two replicas of it that do. They hash differently, so they lay their data out differently. */
final class SimulatedGroup implements AutoCloseable {
    static final long CLOCK_MILLIS = 1_800_000_000_000L;

    private record Entry(long term, List<byte[]> commands) {}

    private final Scratch scratch;
    private final Random random;
    private final int shard;
    private final int founders;
    private final int format;

    private final List<Entry> log = new ArrayList<>();
    private final Replica[] replicas = new Replica[2];
    private @Nullable Path oldDisk;
    private int leader;
    private long term;
    private int folders;

    SimulatedGroup(Scratch scratch, Random random, int shard, int founders, int format) throws IOException {
        this.scratch = scratch;
        this.random = random;
        this.shard = shard;
        this.founders = founders;
        this.format = format;

        replicas[0] = onAnEmptyDisk();
        replicas[1] = onAnEmptyDisk();
        elect();
    }

    List<Answer> commit(List<Request> commands) {
        log.add(new Entry(term, commands.stream().map(replicas[leader]::prepare).toList()));
        state().maintain();
        return apply(log.size(), true).stream().map(Replica::response).toList();
    }

    Answer ask(Request request) {
        return RequestHeads.isCommand(request.toByteArray())
                ? commit(List.of(request)).getFirst()
                : Replica.response(state().read(request.toByteArray(), log.size()));
    }

    /** The leader is deposed or killed, and may come back with its disk, an older one or none. */
    void fail() throws IOException {
        switch (random.nextInt(6)) {
            case 0 -> replicas[leader].reopen();
            case 1 -> {
                replicas[leader].close();
                replicas[leader] = onAnEmptyDisk();
            }
            case 2 -> {
                if (oldDisk != null) {
                    state().restore(oldDisk, () -> false);
                }
                oldDisk = oldDisk == null ? checkpoint() : null;
            }
            default -> {}
        }
        elect();
    }

    /** Both, after each has applied the whole log. */
    List<StateMachine> caughtUp() {
        leader = 1 - leader;
        catchUp();
        return Stream.of(replicas).map(Replica::state).toList();
    }

    SavedState open(Path checkpoint) throws IOException {
        return SavedState.open(checkpoint, new ShardId(shard, new Placement(founders)));
    }

    Path checkpoint() throws IOException {
        Path folder = newFolder();
        state().checkpoint(folder);
        return folder;
    }

    @Override
    public void close() {
        Stream.of(replicas).forEach(Replica::close);
    }

    private void elect() {
        leader = random.nextInt(replicas.length);
        term++;
        log.add(new Entry(term, List.of()));
        catchUp();
    }

    private void catchUp() {
        for (int index = (int) state().appliedIndex() + 1; index <= log.size(); index++) {
            apply(index, false);
        }
    }

    private List<byte[]> apply(int index, boolean answer) {
        Entry entry = log.get(index - 1);
        LogEntry logged = new LogEntry(index, entry.term(), index, CLOCK_MILLIS, entry.commands());
        return replicas[leader].apply(logged, answer);
    }

    private StateMachine state() {
        return replicas[leader].state();
    }

    private Replica onAnEmptyDisk() throws IOException {
        MemoryBudget memory = new MemoryBudget(1 << random.nextInt(14, 20), 0, 1 << 16, 1 << 20);
        Replica replica = new Replica(newFolder(), shard, founders, memory);
        replica.stamp(format);
        return replica;
    }

    private Path newFolder() {
        return scratch.resolve(shard + "-" + folders++);
    }
}
