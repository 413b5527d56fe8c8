package dev.tallowpay.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.StoreResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class ModelTest {
    private record Entry(long timeMillis, List<byte[]> commands) {}

    /** Restarts and restores fall at random, so this also shows that answers do not depend on them. */
    @Property(tries = 20, seed = "1", shrinking = ShrinkingMode.OFF)
    void answersLikeTheModelThroughRestartsAndRestores(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        RandomRequests requests = new RandomRequests(random);
        // Small buffers flush every few entries, so that reads meet flushes under way and compactions.
        MemoryBudget memory = new MemoryBudget(1 << random.nextInt(8, 20), 0, 1 << 16, 1 << 20);
        // With few bits, keys and accounts collide all the time.
        int hashBits = random.nextBoolean() ? 4 : IndexBlock.HASH_BITS;
        Model model = new Model();
        List<Entry> log = new ArrayList<>();
        try (Scratch scratch = Scratch.create();
                Replica replica = new Replica(scratch.resolve("live"), 0, 1, memory, hashBits)) {
            Path checkpoint = scratch.resolve("checkpoint");
            for (int step = 0; step < 600; step++) {
                replica.pass(random.nextInt(50) == 0 ? Duration.ofHours(12).toMillis() : random.nextInt(30));
                List<StoreRequest> writes = Stream.generate(requests::write)
                        .limit(random.nextInt(5))
                        .toList();
                List<StoreResponse> answers = replica.applyEntry(writes);
                log.add(new Entry(
                        replica.state().appliedTimeMillis(),
                        writes.stream().map(StoreRequest::toByteArray).toList()));
                model.beginEntry(log.getLast().timeMillis());
                assertThat(answers)
                        .as("%s", writes)
                        .isEqualTo(writes.stream().map(model::answer).toList());

                switch (random.nextInt(150)) {
                    case 0 -> replica.reopen();
                    case 1, 2 -> {
                        if (Files.exists(checkpoint)) {
                            replica.state().restore(checkpoint, () -> false);
                            catchUp(replica.state(), log);
                        } else {
                            assertThat(replica.state().checkpoint(checkpoint)).isEqualTo(log.size());
                        }
                    }
                    default -> replica.state().maintain();
                }
                for (int i = 0; i < 3; i++) {
                    StoreRequest read = requests.anyRead();
                    assertThat(replica.ask(read)).as("%s", read).isEqualTo(model.answer(read));
                }
            }
        }
    }

    private static void catchUp(StateMachine state, List<Entry> log) {
        for (int index = (int) state.appliedIndex() + 1; index <= log.size(); index++) {
            Entry entry = log.get(index - 1);
            state.apply(index, 1, entry.timeMillis(), entry.commands(), false);
        }
    }
}
