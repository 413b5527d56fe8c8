package dev.tallowpay.store.replica;

import static dev.tallowpay.store.replica.TestShard.eventually;
import static dev.tallowpay.store.replica.TestShard.increment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A running group, and an archive that fails. */
@Execution(ExecutionMode.CONCURRENT)
class ContinuousBackupTest {
    private static final String LAG = "tallowpay_store_backup_lag_seconds";

    private record Chunk(Path object, long first, long last, String view) {
        static Chunk of(Path object) {
            String[] part = object.toFile().getName().split("-", -1);
            return new Chunk(object, Long.parseLong(part[2]), Long.parseLong(part[3]), part[5]);
        }
    }

    @TempDir
    Path folder;

    @TempDir
    Path share;

    @Test
    void theLagOutlastsAnElectionAndARestartOfAllAndEndsWithTheOutage() throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            shard.ask(increment("a"));
            Path archive = share.resolve("not mounted");
            shard.archiveIn(archive);
            eventually().until(() -> shard.replicas().stream().allMatch(replica -> remembersLag(shard, replica)));

            TestReplica first = shard.leader();
            first.stop();
            assertThat(firstLagOfLeader(shard)).isGreaterThan(9);

            shard.replicas().forEach(TestReplica::stop);
            List.copyOf(shard.replicas()).forEach(shard::restart);
            assertThat(firstLagOfLeader(shard)).isGreaterThan(9);

            Files.createDirectory(archive);
            eventually().until(() -> shard.replicas().stream().noneMatch(replica -> remembersLag(shard, replica)));
        }
    }

    @Test
    void aLeaderFindsAWrongChunkInTheMiddleOfItsLogAndSendsANewBase() throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            shard.ask(increment("a"));
            TestReplica leader = shard.steadyLeader();
            shard.archiveIn(share);
            eventually().until(() -> !objectsIn("bases").isEmpty());
            long afterBase = (long) leader.status("commit");
            Callable<List<Chunk>> later = () ->
                    chunks().stream().filter(chunk -> chunk.first() > afterBase).toList();
            Chunk middle =
                    eventually().until(later, chunks -> chunks.size() >= 2).getFirst();
            shard.allowElections();
            shard.replicas().forEach(TestReplica::stop);
            List<Path> bases = objectsIn("bases");
            Files.writeString(middle.object(), "wrong");
            List.copyOf(shard.replicas()).forEach(shard::restart);

            eventually().until(() -> !objectsIn("bases").equals(bases));
            assertThat(shard.replicas())
                    .anyMatch(replica -> replica.gauge("tallowpay_store_backup_damage_found_timestamp_seconds") > 0);
        }
    }

    @Test
    void aNewLeaderShipsAllEntriesOfAnOutageWithTheirView() throws IOException {
        try (TestShard shard = new TestShard(folder)) {
            shard.ask(increment("a"));
            TestReplica first = shard.steadyLeader();
            shard.archiveIn(share);
            eventually()
                    .until(() ->
                            !objectsIn("bases").isEmpty() && !objectsIn("log").isEmpty());
            for (TestReplica follower : shard.others(first)) {
                // So only the backup can keep it from cutting its log.
                follower.aroundState =
                        (state, method, call) -> method.equals("durableIndex") ? state.appliedIndex() : call.call();
            }
            Path sign = share.resolve("0000000000000001/mounted");
            eventually()
                    .until(() -> shard.replicas().stream()
                            .allMatch(replica ->
                                    Files.exists(shard.dataDir(replica.self()).resolve("archive"))));
            Files.delete(sign);
            long from = (long) first.status("commit");
            for (int i = 0; i < 400; i++) {
                shard.ask(increment("k" + i));
            }
            long through = (long) first.status("commit");
            for (TestReplica follower : shard.others(first)) {
                eventually().until(() -> (long) follower.status("applied") >= through);
                IntStream.range(0, 3).forEach(_ -> follower.awaitTick());
            }
            shard.allowElections();
            first.stop();
            shard.ask(increment("b"));
            Files.createFile(sign);

            eventually().until(() -> chunks().stream().anyMatch(chunk -> chunk.last() > through));
            List<Chunk> withView =
                    chunks().stream().filter(chunk -> !chunk.view().equals("0")).toList();
            assertThat(LongStream.rangeClosed(from + 1, through))
                    .allMatch(index ->
                            withView.stream().anyMatch(chunk -> chunk.first() <= index && index <= chunk.last()));
        }
    }

    private List<Chunk> chunks() throws IOException {
        return objectsIn("log").stream().map(Chunk::of).toList();
    }

    /** Oldest first. */
    private List<Path> objectsIn(String kind) throws IOException {
        return objectsUnder(share.resolve("0000000000000001/0", kind));
    }

    /** It never looks at a draft, which may be gone by then. */
    private static List<Path> objectsUnder(Path path) throws IOException {
        if (!Files.isDirectory(path)) {
            return Files.exists(path) ? List.of(path) : List.of();
        }
        List<Path> objects = new ArrayList<>();
        for (Path child : Folders.list(path)) {
            if (!child.toFile().isHidden()) {
                objects.addAll(objectsUnder(child));
            }
        }
        return objects.stream().sorted().toList();
    }

    private static double firstLagOfLeader(TestShard shard) {
        return eventually().until(() -> shard.leader().gauge(LAG), lag -> lag > 0);
    }

    private static boolean remembersLag(TestShard shard, TestReplica replica) {
        return Files.exists(shard.dataDir(replica.self()).resolve("backup-behind"));
    }
}
