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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A running group, and an archive that fails. */
@Execution(ExecutionMode.CONCURRENT)
class ContinuousBackupTest {
    private static final String LAG = "tallowpay_store_backup_lag_seconds";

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
            shard.archiveIn(share);
            eventually().until(() -> !objectsIn("bases").isEmpty());
            int before = objectsIn("log").size();
            eventually().until(() -> objectsIn("log").size() >= before + 3);
            shard.replicas().forEach(TestReplica::stop);
            List<Path> bases = objectsIn("bases");
            Files.writeString(objectsIn("log").get(before + 1), "wrong");
            List.copyOf(shard.replicas()).forEach(shard::restart);

            eventually().until(() -> !objectsIn("bases").equals(bases));
            assertThat(shard.replicas())
                    .anyMatch(replica -> replica.gauge("tallowpay_store_backup_damage_found_timestamp_seconds") > 0);
        }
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
