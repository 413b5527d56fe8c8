package dev.tallowpay.store.replica;

import static dev.tallowpay.store.replica.TestShard.eventually;
import static dev.tallowpay.store.replica.TestShard.increment;
import static dev.tallowpay.store.state.Build.addToCart;
import static dev.tallowpay.store.state.Build.gainOf;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnknownFieldSet;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.state.Plants;
import dev.tallowpay.store.state.SavedState;
import dev.tallowpay.store.state.StateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
@Execution(ExecutionMode.CONCURRENT)
class ComparisonTest {
    private final TestShard shard;

    ComparisonTest(@TempDir Path folder) throws IOException {
        shard = new TestShard(folder);
    }

    @AfterEach
    void stop() throws IOException {
        shard.close();
    }

    @Test
    void aWriteWithAFieldThatTheFormatLacksStaysOutOfTheLog() {
        Request.Builder newer = increment("k").toBuilder();
        newer.getCommandBuilder()
                .getWriteBuilder()
                .setUnknownFields(UnknownFieldSet.newBuilder()
                        .addField(
                                40,
                                UnknownFieldSet.Field.newBuilder().addVarint(1).build())
                        .build());

        assertThat(shard.ask(newer.build()).getInvalid()).contains("field 40 of Write", "format 4");
        assertThat(shard.count()).isZero();
    }

    @Test
    void aReplicaThatDiffersStaysOutOfUseThroughARestartAndIsRebuilt() throws IOException {
        writeAndStop();
        Plants.forgetKey(state(0), "shopper:ada", "k0");
        List.copyOf(shard.replicas()).forEach(shard::restart);
        holdUpRepairs();

        compareUntil(() -> replica(0).status().containsKey("outvoted"));
        eventually().until(() -> !replica(0).serving());
        assertThat(shard.restart(replica(0)).status()).containsEntry("damaged", true);
        shard.replicas().forEach(replica -> replica.beforeState = _ -> {});

        eventually().until(() -> replica(0).status("damaged").equals(false));
        compareUntil(() -> !replica(0).status("compared").equals(0L));
        assertThat(replica(0).gauge("tallowpay_store_outvoted")).isOne();
        List<Long> keptBalances = new ArrayList<>();
        try (SavedState kept = SavedState.open(shard.dataDir(replica(0).self()).resolve("outvoted/first"), 0, 1)) {
            kept.balances(List.of(), (owner, account) -> keptBalances.add(gainOf(owner, account)));
        }
        assertThat(keptBalances).containsExactlyInAnyOrder(2L, -2L);
        shard.others(replica(0)).forEach(other -> assertThat(other.status()).doesNotContainKey("outvoted"));
        assertThat(shard.ask(addToCart("shopper:ada", "k0", "tea"))
                        .getDecision()
                        .getReplayed())
                .isTrue();
    }

    /** With an archive, the replicas' own logs have lost their beginning. */
    @ParameterizedTest(name = "with an archive: {0}")
    @ValueSource(booleans = {false, true})
    void threeThatAllDifferAnswerNobodyUntilTheLogHasDecided(boolean archived, @TempDir Path archive)
            throws IOException {
        if (archived) {
            shard.archiveIn(archive);
            outgrowTheLogs();
        }
        writeAndStop();
        Plants.forgetKey(state(0), "shopper:ada", "k0");
        Plants.forgetKey(state(1), "shopper:ada", "k1");
        List.copyOf(shard.replicas()).forEach(shard::restart);
        holdUpRepairs();

        compareUntil(
                () -> shard.replicas().stream().allMatch(replica -> replica.gauge("tallowpay_store_disputed") == 1));

        eventually()
                .until(() -> IntStream.range(0, 3)
                        .allMatch(seat ->
                                Files.exists(StateFiles.live(state(seat)).resolve("disputed"))));
        shard.replicas().forEach(TestReplica::stop);
        List.copyOf(shard.replicas()).forEach(shard::restart);
        holdUpRepairs();
        shard.replicas().forEach(replica -> assertThat(replica.status()).containsKey("disputed"));
        TestReplica leader = shard.steadyLeader();
        assertThat(leader.call(addToCart("shopper:ada", "k0", "tea"), Duration.ofMinutes(1))
                        .join())
                .isEqualTo(new Reply.Refused(Cause.UNAVAILABLE));
        shard.replicas().forEach(replica -> assertThat(replica.status()).containsEntry("damaged", false));

        shard.replicas().forEach(replica -> replica.beforeState = _ -> {});
        shard.allowElections();
        assertAllAreBack();
    }

    /** The manual's last resort. */
    @Test
    void withoutAnArchiveOrAWholeLogTheOperatorChoosesAState() throws IOException {
        outgrowTheLogs();
        writeAndStop();
        Plants.forgetKey(state(0), "shopper:ada", "k0");
        Plants.forgetKey(state(1), "shopper:ada", "k1");
        List.copyOf(shard.replicas()).forEach(shard::restart);
        compareUntil(() ->
                shard.replicas().stream().allMatch(replica -> replica.status().containsKey("disputed")));

        for (int seat : List.of(0, 1)) {
            replica(seat).stop();
            Files.createFile(StateFiles.live(state(seat)).resolve("outvoted"));
        }
        List.of(replica(0), replica(1)).forEach(shard::restart);

        assertAllAreBack();
    }

    @Test
    void aBaseThatAWrongReplicaMayHaveMadeIsFollowedByAnother(@TempDir Path archive) throws IOException {
        writeAndStop();
        Plants.forgetKey(state(0), "shopper:ada", "k0");
        List.copyOf(shard.replicas()).forEach(shard::restart);
        shard.archiveIn(archive);
        Callable<Long> bases = () -> {
            try (Stream<Path> all = Files.walk(archive.resolve("0000000000000001/0/bases"))) {
                return all.filter(file ->
                                Files.isRegularFile(file) && !file.toFile().isHidden())
                        .count();
            }
        };
        eventually().ignoreExceptions().until(bases, count -> count > 0);

        compareUntil(() -> replica(0).status().containsKey("outvoted"));

        eventually().ignoreExceptions().until(bases, count -> count > 1);
    }

    private void assertAllAreBack() {
        eventually()
                .until(() -> shard.replicas().stream()
                        .allMatch(replica -> !replica.status().containsKey("disputed")
                                && replica.status("damaged").equals(false)));
        compareUntil(() -> shard.replicas().stream()
                .noneMatch(replica -> replica.status("compared").equals(0L)));
        for (String key : List.of("k0", "k1")) {
            assertThat(shard.ask(addToCart("shopper:ada", key, "tea"))
                            .getDecision()
                            .getReplayed())
                    .isTrue();
        }
        assertThat(shard.count()).isEqualTo(2);
    }

    private void holdUpRepairs() {
        shard.replicas()
                .forEach(replica -> replica.beforeState = method -> {
                    if (method.equals("checkpoint") || method.equals("anotherIn")) {
                        throw new IOException("not yet");
                    }
                });
    }

    /** It writes over 22 KB. A scan makes each replica flush, so that it can cut its log to 16 files of 1 KiB. */
    private void outgrowTheLogs() {
        for (int i = 0; i < 300; i++) {
            shard.ask(addToCart("shopper:" + i, "filler", "tea"));
        }
        compareUntil(() -> shard.replicas().stream().allMatch(replica -> (Long) replica.status("log_bytes") < 20_000));
    }

    private void writeAndStop() {
        for (String key : List.of("k0", "k1")) {
            shard.ask(addToCart("shopper:ada", key, "tea"));
            shard.ask(increment("paid " + key));
        }
        long commit = (Long) shard.statusOfLeader().getOrDefault("commit", 0L);
        eventually()
                .until(() -> shard.replicas().stream().allMatch(replica -> (Long) replica.status("applied") >= commit));
        shard.replicas().forEach(TestReplica::stop);
    }

    /** A scan that is asked for may be lost with its leader, and a new one rests before it asks. */
    private void compareUntil(Callable<Boolean> done) {
        eventually()
                .until(() -> shard.replicas().stream()
                        .noneMatch(replica -> replica.status("role").equals("rejoining")));
        TestReplica leader = shard.steadyLeader();
        eventually().ignoreException(CompletionException.class).until(() -> leader.command("compare").length == 0);
        eventually().until(done);
        shard.allowElections();
    }

    private TestReplica replica(int seat) {
        return shard.replicas().get(seat);
    }

    private Path state(int seat) {
        return shard.dataDir(replica(seat).self()).resolve("state");
    }
}
