package dev.tallowpay.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.raft.EntryId;
import dev.tallowpay.raft.Openings;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.log.Disk;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.raft.wire.Lineage;
import dev.tallowpay.store.folder.WatermarkFile;
import dev.tallowpay.store.state.Entries;
import dev.tallowpay.store.state.RocksStateMachine;
import dev.tallowpay.store.state.StateMachine;
import dev.tallowpay.store.trust.Watermark;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two histories with one beginning. The copy hears of a write that only the original has. */
class LateWitnessTest {
    private final Path dir;
    private final Group original;
    private final Group copy;
    private final EntryId shared;

    LateWitnessTest(@TempDir Path dir) throws IOException {
        this.dir = dir;
        original = new Group(dir.resolve("original"));
        copy = new Group(dir.resolve("copy"));
        shared = original.write("shared");
        copy.write("shared");
    }

    @AfterEach
    void close() {
        original.close();
        copy.close();
    }

    @Test
    void aLossIsNoticedAfterMoreElectionsThanTheLineageHolds() {
        original.open(2, -1);
        EntryId lost = original.write("lost");
        for (int term = 2; term <= 600; term++) {
            copy.open(term, term);
        }

        assertCopyLacksOnly(lost);
    }

    /** Machines that go back with their memory hold no election. */
    @Test
    void aLossIsNoticedThoughItIsOvertakenInTheSameTerm() {
        EntryId lost = original.write("lost");
        copy.write("other");
        copy.write("another");

        assertCopyLacksOnly(lost);
    }

    @Test
    void aStateThatCameAsASnapshotLongAfterwardsNoticesItToo() throws IOException {
        EntryId lost = original.write("lost");
        List<EntryId> own = copy.writeMany(1_000);
        copy.state.checkpoint(dir.resolve("snapshot"));
        copy.state.restore(dir.resolve("snapshot"), () -> false);
        copy.writeMany(300);
        own.forEach(copy.watermark::hear);

        assertCopyLacksOnly(lost);
    }

    @Test
    void aReplicaThatIsBehindNoticesOnceItHasAppliedAsMuch() {
        original.writeMany(100).forEach(copy.watermark::hear);
        assertThat(copy.watermark.showsLoss()).isFalse();

        copy.write("other");
        copy.writeMany(100);

        assertThat(copy.watermark.showsLoss()).isTrue();
    }

    private void assertCopyLacksOnly(EntryId lost) {
        assertThat(Openings.holds(copy.lineage.build(), copy.state.appliedIndex(), lost))
                .as("by its lineage")
                .isTrue();
        copy.watermark.hear(shared);
        assertThat(copy.watermark.showsLoss()).isFalse();

        copy.watermark.hear(lost);
        copy.writeMany(100).forEach(copy.watermark::hear);

        assertThat(copy.watermark.showsLoss()).isTrue();
        assertThat(copy.watermark.missing()).contains(lost);
    }

    private static final class Group {
        final StateMachine state;
        final Watermark watermark;
        final Lineage.Builder lineage = Lineage.newBuilder();

        Group(Path dir) throws IOException {
            state = RocksStateMachine.open(dir, 0, 1, new PrometheusRegistry());
            watermark = new Watermark(
                    new WatermarkFile(dir.resolve("watermark"), 1, 0),
                    new WatermarkFile(dir.resolve("applied"), 1, 0),
                    new Disk() {},
                    state::checksumOf);
            open(1, 1);
        }

        void open(long term, long nonce) {
            long before = state.appliedTerm();
            Entry opening = apply(term, Batch.newBuilder().setNonce(nonce).build());
            lineage.addOpenings(Openings.markOf(state.appliedIndex(), opening).setPreviousTerm(before));
            if (lineage.getOpeningsCount() > 256) {
                lineage.removeOpenings(1);
            }
            watermark.follow(lineage.build(), state.appliedIndex());
        }

        EntryId write(String key) {
            apply(
                    state.appliedTerm(),
                    Batch.newBuilder()
                            .addCommands(TestShard.increment(key).toByteString())
                            .addDeadlineMicros(1)
                            .build());
            watermark.follow(lineage.build(), state.appliedIndex());
            watermark.raise(new Position(state.appliedIndex(), state.appliedTerm()));
            return watermark.latest();
        }

        List<EntryId> writeMany(int count) {
            return IntStream.range(0, count)
                    .mapToObj(number -> write("k" + number))
                    .toList();
        }

        private Entry apply(long term, Batch batch) {
            Entry entry = Entry.newBuilder()
                    .setTerm(term)
                    .setPayload(batch.toByteString())
                    .build();
            Entries.apply(state, state.appliedIndex() + 1, entry, batch, false);
            return entry;
        }

        void close() {
            watermark.close();
            state.close();
        }
    }
}
