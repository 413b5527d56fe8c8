package dev.tallowpay.store.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.FakeBucket;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.store.state.StateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** An idle group's log has an object for each 2 s, and is restored from a bucket. */
@Isolated("the room for reading ahead is the whole process's")
class DistantRestoreTest {
    private final Path dir;
    private long nowMs = Duration.ofHours(500_000).toMillis();
    private long lastIndex;

    DistantRestoreTest(@TempDir Path dir) {
        this.dir = dir;
    }

    @Test
    void manyObjectsAreAskedForAtOnce() throws Exception {
        try (FakeBucket bucket = bucketWithLog(100)) {
            Set<String> read = ConcurrentHashMap.newKeySet();
            Set<String> waiting = ConcurrentHashMap.newKeySet();
            CountDownLatch together = new CountDownLatch(8);
            bucket.fault = call -> {
                String object = call.getRequestURI().getPath();
                if (object.contains("/log/") && read.add(object) && read.size() > 20) {
                    together.countDown();
                    waiting.add(object);
                }
                return waiting.contains(object)
                        && !await(together, Duration.ofMinutes(3))
                        && FakeBucket.refuse(call, 403, "OneByOne");
            };
            bucket.pageSize = 8;
            bucket.pageEnd = FakeBucket.PageEnd.NO_TOKEN;

            restoreAll(bucket);

            assertThat(together.getCount()).isZero();
        }
    }

    @Test
    @EnabledIfSystemProperty(named = "day", matches = "true", disabledReason = "takes minutes")
    void aDaysLogTakesUnderTwoMinutesAtFiftyMillisecondsACall() throws Exception {
        try (FakeBucket bucket = bucketWithLog(43_000)) {
            bucket.fault = _ -> await(new CountDownLatch(1), Duration.ofMillis(50));
            long began = System.nanoTime();

            restoreAll(bucket);

            Duration taken = Duration.ofNanos(System.nanoTime() - began);
            System.out.println(bucket.calls + " calls took " + taken);
            assertThat(taken).isLessThan(Duration.ofMinutes(2));
        }
    }

    private FakeBucket bucketWithLog(int rounds) throws IOException, InterruptedException {
        Path root = Files.createDirectory(dir.resolve("archive"));
        var objects = new GroupObjects(ArchiveLocation.of(root).open(), 1, 0);
        try (LoggedGroup group = new LoggedGroup(dir.resolve("0"), 0, () -> nowMs)) {
            group.view = Optional.of(ClusterState.newBuilder()
                    .setVersion(1)
                    .setFoundingGroups(2)
                    .addGroups(Group.newBuilder().setStage(Group.Stage.SERVING))
                    .build());
            var shipper = new LogShipper(group, objects);
            for (int round = 0; round < rounds; round++) {
                nowMs += 2_000;
                shipper.ship();
                if (round == 0) {
                    new BaseShipper(group, objects, dir.resolve("base")).shipIfDue(shipper.end());
                }
            }
            lastIndex = shipper.end().index();
        }
        FakeBucket bucket = new FakeBucket(dir);
        try (Stream<Path> files = Files.walk(root)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                bucket.objects.put(root.relativize(file).toString(), Files.readAllBytes(file));
            }
        }
        return bucket;
    }

    /** The last entry only shows that the cut before it is complete. */
    private void restoreAll(FakeBucket bucket) throws IOException {
        try (ObjectStore store = bucket.location().openPatiently()) {
            ArchivedCut cut = ArchivedCluster.allIn(store)
                    .getFirst()
                    .cut(Instant.ofEpochMilli(nowMs))
                    .orElseThrow();

            assertThat(Objects.requireNonNull(cut.groups().get(0))
                            .into(Files.createDirectories(StateFiles.live(dir.resolve("restored")))))
                    .isEqualTo(lastIndex - 1);
        }
    }

    private static boolean await(CountDownLatch latch, Duration limit) throws IOException {
        try {
            return latch.await(limit.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            throw new IOException(e);
        }
    }
}
