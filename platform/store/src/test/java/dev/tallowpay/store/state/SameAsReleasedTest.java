package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.acknowledge;
import static dev.tallowpay.store.state.Build.deliver;
import static dev.tallowpay.store.state.Build.pull;
import static dev.tallowpay.store.state.Build.seal;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * In a rolling upgrade, replicas of two releases compare digests, and the majority outvotes the rest. So equal answers are
 * not enough: a format's commands must leave the same bytes in every build. The sums are those of commit 309f02a3,
 * and from format 7 of 478dc85e.
 */
class SameAsReleasedTest {
    private static final int STEPS = 2_000;

    private final MessageDigest sum = Names.newSha256();

    @ParameterizedTest(name = "format {0}, seed {1}")
    @CsvSource({
        "5, 1, e334e250db335580",
        "5, 2, 9d050d2f44636939",
        "6, 1, e6a792f40dc744fe",
        "6, 2, 1135a509fea93b0f",
        "7, 1, 59af3832c92934dd",
        "8, 1, f28651bab97f9b7d",
        "8, 2, 3fbb0cd50d7d9642"
    })
    void answersNoticesAndDigestsAreThoseOfTheRelease(int format, long seed, String released, @TempDir Path dir)
            throws IOException {
        assertThat(run(format, seed, dir)).isEqualTo(released);
    }

    private String run(int format, long seed, Path dir) throws IOException {
        Random random = new Random(seed);
        RandomRequests requests = new RandomRequests(random, format);
        try (Replica one = new Replica(dir.resolve("0"), 0, 2);
                Replica other = new Replica(dir.resolve("1"), 1, 2)) {
            List<Replica> shards = List.of(one, other);
            shards.forEach(shard -> shard.stamp(format));
            for (int step = 0; step < STEPS; step++) {
                List<Request> writes = Stream.generate(requests::write)
                        .limit(random.nextInt(1, 6))
                        .toList();
                for (Replica shard : shards) {
                    List<Answer> answers = commit(shard, step, writes);
                    for (int i = 0; i < writes.size(); i++) {
                        requests.observe(writes.get(i), answers.get(i));
                    }
                }
                int source = random.nextInt(2);
                settle(shards.get(source), shards.get(1 - source), step + 1);
                if (random.nextInt(300) == 0) {
                    commit(shards.get(source), step + 1, List.of(seal()));
                }
            }
            for (Replica shard : shards) {
                Plants.scan(shard.state());
                assertThat(shard.state().report().getDigestsCount()).isGreaterThan(4);
                shard.state().report().getDigestsList().forEach(digest -> sum.update(digest.toByteArray()));
            }
        }
        return HexFormat.of().formatHex(sum.digest(), 0, Long.BYTES);
    }

    private void settle(Replica source, Replica destination, int step) {
        for (Parcel parcel : source.ask(pull(0)).getFindings().getPulled().getParcelsList()) {
            sum.update(parcel.toByteArray());
            Answer receipts =
                    commit(destination, step, List.of(deliver(parcel))).getFirst();
            commit(source, step, List.of(acknowledge(receipts.getReceipts().getReceiptsList())));
        }
    }

    private List<Answer> commit(Replica shard, int step, List<Request> commands) {
        LogEntry entry = new LogEntry(
                shard.state().appliedIndex() + 1,
                1,
                20L * step,
                1_800_000_000_000L + 70L * step,
                commands.stream().map(shard::prepare).toList());
        List<byte[]> answers = shard.apply(entry, true);
        answers.forEach(sum::update);
        return answers.stream().map(Replica::response).toList();
    }
}
