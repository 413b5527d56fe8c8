package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica starts on what a broken transfer has left, and is killed in the next. */
class ResumedRebuildTest {
    private static final int WRITES = 300;
    private static final Pattern KEPT = Pattern.compile("fetched \\d+ bytes, and kept (\\d+)");

    @TempDir
    Path dir;

    @Test
    void itKeepsWhatIsRightFetchesTheRestAndHasEveryWrite() throws IOException {
        try (TestCluster cluster = TestCluster.up(dir.resolve("cluster"), "tiny")) {
            Stores stores = new Stores(cluster);
            stores.topUp("before", WRITES);
            stores.seal();
            stores.stop(0, 1, 2);
            new Startup(stores.control()).up();
            // As in a shard that has run for long, no log reaches back to the beginning, so a rebuild takes a snapshot.
            stores.stop(0, 1, 2);
            for (int i = 0; i < 3; i++) {
                Files.delete(files(stores.folder(i).resolve("log"), ".log").getFirst());
            }
            new Startup(stores.control()).up();
            int leader = cluster.leader(0).index();
            List<Integer> others = List.of(leader, (leader + 1) % 3);
            int rebuilt = (leader + 2) % 3;
            stores.stop(rebuilt);
            Folders.delete(stores.folder(rebuilt));
            Path incoming = stores.folder(rebuilt).resolve("snapshots/incoming");
            long soundBytes = Long.MAX_VALUE;
            for (int other : others) {
                Path state = stores.folder(other).resolve("state/db");
                soundBytes = Math.min(soundBytes, leaveBrokenTransfer(state, incoming));
            }
            Path log = stores.control().logFile(stores.get(rebuilt));

            CompletableFuture<?> load = CompletableFuture.runAsync(() -> stores.topUp("during", WRITES));
            stores.start(rebuilt);
            Eventually.until("a transfer to begin", () -> read(log).contains("Fetching a snapshot"));
            stores.control().kill(List.of(stores.get(rebuilt)));
            stores.start(rebuilt);
            stores.awaitReady(rebuilt);
            load.join();

            MatchResult firstWhole =
                    KEPT.matcher(read(log)).results().findFirst().orElseThrow();
            assertThat(Long.parseLong(firstWhole.group(1))).isGreaterThanOrEqualTo(soundBytes);
            Eventually.until("the kept files to go", () -> Files.notExists(incoming));
            loseStates(stores, others);
            stores.assertKept("before", WRITES);
            stores.assertKept("during", WRITES);
        }
    }

    /** Half of each segment, tables with a flipped bit, and a file of no checkpoint. Returns how much of it is right. */
    private static long leaveBrokenTransfer(Path state, Path kept) throws IOException {
        Files.createDirectories(kept);
        long soundBytes = 0;
        for (Path segment : files(state, ".segment")) {
            byte[] half = Arrays.copyOf(Files.readAllBytes(segment), (int) Files.size(segment) / 2);
            Files.write(kept.resolve(segment.getFileName()), half);
            soundBytes += half.length;
        }
        for (Path table : files(state, ".sst")) {
            byte[] bytes = Files.readAllBytes(table);
            bytes[bytes.length / 3] ^= 1;
            Files.write(kept.resolve(table.getFileName()), bytes);
        }
        Files.writeString(kept.resolve("999999.log"), "of no checkpoint");
        assertThat(soundBytes).isPositive();
        return soundBytes;
    }

    /** Their states no longer open, so all that the group then knows has come from the third replica's. */
    private static void loseStates(Stores stores, List<Integer> others) throws IOException {
        stores.stop(0, 1, 2);
        for (int other : others) {
            Files.writeString(stores.folder(other).resolve("state/db/CURRENT"), "MANIFEST-999999\n");
        }
        stores.start(0, 1, 2);
        stores.awaitReady(0, 1, 2);
    }

    private static String read(Path log) {
        try {
            return Files.readString(log);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<Path> files(Path folder, String suffix) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(suffix))
                    .sorted()
                    .toList();
        }
    }
}
