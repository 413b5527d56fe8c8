package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.store.table.MemoryBudget;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever reads a state finds the same accounts, although its flushes have left their rows out of date. */
class PagedAccountsTest {
    private static final MemoryBudget FLUSHES_OFTEN = new MemoryBudget(8 << 10, 4 << 20, 1 << 16, 1 << 20);
    private static final int SHOPPERS = 1_000;
    private static final String MERCHANT = "merchant:all";

    @TempDir
    Path root;

    @Test
    void aCrashLeavesTheAccountsOfTheLastFlush() throws IOException {
        try (Replica replica = paged()) {
            long durable = replica.state().durableIndex();
            replica.state().abandon();
            assertThatThrownBy(() -> gainsIn(StateFiles.live(root.resolve("paged"))))
                    .hasMessageContaining("no checkpoint");

            replica.state().reopen();
            assertThat(replica.state().appliedIndex()).isEqualTo(durable);
            gainsAfter(durable)
                    .forEach((owner, gain) -> assertThat(replica.balance(owner)).isEqualTo(gain));

            replica.state().checkpoint(root.resolve("checkpoint"));
            assertThat(gainsIn(root.resolve("checkpoint"))).isEqualTo(gainsAfter(durable));
        }
    }

    @Test
    void aCheckpointThatMeetsAFlushHasEveryRow() throws IOException {
        try (Replica replica = paged()) {
            // An entry this long begins a flush by itself.
            pay(replica);
            long index = replica.state().appliedIndex();
            var written = replica.state().checkpointSoon(root.resolve("checkpoint"));
            pay(replica);

            assertThat(written.join()).isEqualTo(index);
            assertThat(gainsIn(root.resolve("checkpoint"))).isEqualTo(gainsAfter(index));
        }
    }

    @Test
    void aScanAgreesWithThatOfAReplicaWhichHasNoPages() throws IOException {
        try (Replica replica = paged();
                Replica other = new Replica(root.resolve("other"), 0, 1)) {
            while (other.state().appliedIndex() < replica.state().appliedIndex()) {
                pay(other);
            }
            assertThat(Plants.scan(replica.state())).isNotEmpty().isEqualTo(Plants.scan(other.state()));
        }
    }

    @Test
    void aStopLeavesEveryRow() throws IOException {
        long index;
        try (Replica replica = paged()) {
            index = replica.state().appliedIndex();
        }
        assertThat(gainsIn(StateFiles.live(root.resolve("paged")))).isEqualTo(gainsAfter(index));
    }

    /** Its third flush has just ended. */
    private Replica paged() throws IOException {
        Replica replica = new Replica(root.resolve("paged"), 0, 1, FLUSHES_OFTEN);
        for (int flushes = 0; flushes < 3; ) {
            long durable = replica.state().durableIndex();
            pay(replica);
            replica.state().awaitFlush();
            flushes += replica.state().durableIndex() > durable ? 1 : 0;
        }
        return replica;
    }

    private static void pay(Replica replica) {
        String key = "k" + replica.state().appliedIndex();
        replica.applyEntry(IntStream.range(0, SHOPPERS)
                .mapToObj(i -> transfer("shopper:" + i, key, MERCHANT, i + 1))
                .toList());
    }

    private static Map<String, Long> gainsAfter(long entries) {
        Map<String, Long> gains = new HashMap<>();
        for (int i = 0; i < SHOPPERS; i++) {
            gains.put("shopper:" + i, -entries * (i + 1));
            gains.merge(MERCHANT, entries * (i + 1), Long::sum);
        }
        return gains;
    }

    private static Map<String, Long> gainsIn(Path checkpoint) throws IOException {
        Map<String, Long> gains = new HashMap<>();
        try (SavedState saved = SavedState.open(checkpoint, 0, 1)) {
            saved.balances(List.of(), (owner, account) -> gains.put(owner, Build.gainOf(owner, account)));
        }
        return gains;
    }
}
