package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.acknowledge;
import static dev.tallowpay.store.state.Build.deliver;
import static dev.tallowpay.store.state.Build.overdue;
import static dev.tallowpay.store.state.Build.pull;
import static dev.tallowpay.store.state.Build.query;
import static dev.tallowpay.store.state.Build.seal;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Nothing;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.model.ModelGroup;
import dev.tallowpay.store.requests.RequestChecks;
import dev.tallowpay.store.table.MemoryBudget;
import dev.tallowpay.store.table.StorageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** More seeds: {@code -Dmodel.seeds=500}. */
class ModelTest {
    private static final int STEPS = 600;

    /** A shard, its log, and the model of it. */
    private record Pair(Replica replica, ModelGroup model, List<LogEntry> log, Path checkpoint) {}

    private final List<Pair> shards = new ArrayList<>();
    private final List<Fetch> late = new ArrayList<>();
    private int lateFetches;
    private long logTimeMillis;
    private long clockMillis = 1_800_000_000_000L;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("model.seeds", 20));
    }

    /** Seals, crashes and restores fall at random, also between a leader's search and its command. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void answersLikeTheModelThroughSealsRestartsAndRestores(long seed, @TempDir Path dir) throws IOException {
        Random random = new Random(new SplittableRandom(seed).nextLong());
        RandomRequests requests = new RandomRequests(random);
        Placement placement = new Placement(random.nextInt(1, 4));
        try {
            for (int shard = 0; shard < placement.shards(); shard++) {
                // Small buffers flush every few entries, so that reads meet flushes under way and compactions.
                MemoryBudget memory = new MemoryBudget(1 << random.nextInt(8, 20), 0, 1 << 16, 1 << 20);
                shards.add(new Pair(
                        new Replica(dir.resolve("live" + shard), shard, placement.shards(), memory),
                        new ModelGroup(
                                shard, RandomRequests.OPENING_CREDIT, party -> placement.shardOf(Names.subject(party))),
                        new ArrayList<>(),
                        dir.resolve("checkpoint" + shard)));
            }
            for (int step = 0; step < STEPS; step++) {
                logTimeMillis += random.nextInt(100) == 0 ? Duration.ofHours(12).toMillis() : random.nextInt(30);
                clockMillis += random.nextInt(-50, 150);
                List<Request> writes = Stream.generate(requests::write)
                        .limit(random.nextInt(5))
                        .toList();
                for (Pair shard : shards) {
                    List<Answer> answers = commit(shard, writes, random);
                    for (int i = 0; i < writes.size(); i++) {
                        compare(shard, writes.get(i), answers.get(i));
                        requests.observe(writes.get(i), answers.get(i));
                    }
                }
                if (step % 3 == 0) {
                    runLateFetches();
                }
                Pair source = shards.get(random.nextInt(shards.size()));
                settle(source, random);
                assertThat(source.replica()
                                .ask(overdue())
                                .getFindings()
                                .getOverdue()
                                .getReservationsList())
                        .containsExactlyInAnyOrderElementsOf(expected(source, overdue())
                                .getFindings()
                                .getOverdue()
                                .getReservationsList());
                for (int i = 0; i < 3; i++) {
                    Request read = requests.anyRead();
                    Pair shard = shards.get(placement.shardOf(RandomRequests.ownerOf(read)));
                    compare(shard, read, shard.replica().readFromMemory(read).answer());
                }
            }
            assertThat(lateFetches).isPositive();
        } finally {
            shards.forEach(shard -> shard.replica().close());
        }
    }

    /** Writes, flushes and restarts have come between, so these must bring back nothing stale. */
    private void runLateFetches() {
        lateFetches += late.size();
        for (Fetch fetch : late) {
            try {
                fetch.read().run();
            } catch (StorageException | UncheckedIOException | IllegalStateException stateIsClosed) {
                lateFetches--;
            }
        }
        late.clear();
    }

    private void compare(Pair shard, Request request, Answer answer) {
        Answer.Builder comparable = answer.toBuilder();
        if (answer.hasNotHere()) {
            comparable.getNotHereBuilder().clear();
        }
        assertThat(comparable.build()).as("%s", request).isEqualTo(expected(shard, request));
    }

    private Answer expected(Pair shard, Request request) {
        return shard.model().answer(request, clockMillis, logTimeMillis);
    }

    private void settle(Pair source, Random random) throws IOException {
        Request progress = query(Query.newBuilder().setProgress(Nothing.getDefaultInstance()));
        List<Parcel> modelled =
                expected(source, pull(0)).getFindings().getPulled().getParcelsList();
        long sentBefore = expected(source, progress).getFindings().getProgress().getSentBeforeMs();
        assertThat(source.replica().ask(progress).getFindings().getProgress().getSentBeforeMs())
                .isBetween(modelled.isEmpty() ? sentBefore : 1, sentBefore);
        List<Parcel> parcels = source.replica().ask(pull(0)).getFindings().getPulled().getParcelsList().stream()
                .sorted(Comparator.comparingInt(Parcel::getDestination))
                .toList();
        assertThat(parcels)
                .map(Parcel::getSendsCount)
                .isEqualTo(modelled.stream().map(Parcel::getSendsCount).toList());
        for (int i = 0; i < parcels.size(); i++) {
            Pair destination = shards.get(parcels.get(i).getDestination());
            Request delivery = deliver(parcels.get(i)).toBuilder()
                    .setOpeningCredit(RandomRequests.OPENING_CREDIT)
                    .build();
            commit(
                    source,
                    List.of(acknowledge(commit(destination, List.of(delivery), random)
                            .getFirst()
                            .getReceipts()
                            .getReceiptsList())),
                    random);
            expected(
                    source,
                    acknowledge(expected(destination, deliver(modelled.get(i)))
                            .getReceipts()
                            .getReceiptsList()));
        }
    }

    private List<Answer> commit(Pair shard, List<Request> writes, Random random) throws IOException {
        if (writes.isEmpty()) {
            return List.of();
        }
        StateMachine state = shard.replica().state();
        List<byte[]> commands = writes.stream().map(shard.replica()::prepare).toList();
        commands.forEach(command -> late.addAll(state.fetchesFor(command)));
        while (random.nextInt(15) == 0) {
            byte[] seal = seal().toBuilder()
                    .setSearchedBefore(RequestChecks.parse(commands.getFirst()).getSearchedBefore())
                    .build()
                    .toByteArray();
            append(shard, List.of(seal));
            disturb(shard, random.nextInt(12));
        }
        disturb(shard, random.nextInt(400));
        state.maintain();
        return append(shard, commands).stream().map(Replica::response).toList();
    }

    private List<byte[]> append(Pair shard, List<byte[]> commands) {
        shard.log().add(new LogEntry(shard.log().size() + 1L, 1, logTimeMillis, clockMillis, commands));
        return shard.replica().apply(shard.log().getLast(), true);
    }

    private static void disturb(Pair shard, int how) throws IOException {
        StateMachine state = shard.replica().state();
        switch (how) {
            case 0 -> {
                state.close();
                state.reopen();
            }
            case 1 -> {
                state.abandon();
                state.reopen();
            }
            case 2 -> {
                if (Files.exists(shard.checkpoint())) {
                    state.restore(shard.checkpoint(), () -> false);
                } else {
                    assertThat(state.checkpoint(shard.checkpoint()))
                            .isEqualTo(shard.log().size());
                }
            }
            default -> {}
        }
        shard.log()
                .subList((int) state.appliedIndex(), shard.log().size())
                .forEach(entry -> shard.replica().apply(entry, false));
    }
}
