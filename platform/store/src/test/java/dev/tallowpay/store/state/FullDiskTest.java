package dev.tallowpay.store.state;

import static dev.tallowpay.store.api.Ops.add;
import static dev.tallowpay.store.api.Ops.append;
import static dev.tallowpay.store.state.Build.applying;
import static dev.tallowpay.store.state.Build.page;
import static dev.tallowpay.store.state.Build.text;
import static dev.tallowpay.store.state.Build.total;
import static dev.tallowpay.store.state.Build.transaction;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@link #main} on a small file system of its own, mounted in a private namespace. */
class FullDiskTest {
    private static final String MOUNT = "mount -t tmpfs -o size=400m tmpfs \"$0\"";
    private static final ByteString ENTRY = text("x".repeat(4000));

    @Test
    void aFullDiskPausesTheStoreWhichLosesNothingAndResumesByItself(@TempDir Path folder) throws Exception {
        Process probe = new ProcessBuilder("env", "unshare", "-rm", "sh", "-c", MOUNT, folder.toString()).start();
        assumeTrue(
                probe.waitFor() == 0 || System.getenv("TALLOWPAY_REQUIRE_TOOLS") != null,
                "needs user namespaces, to mount a small file system");

        Process run = new ProcessBuilder(
                        "unshare",
                        "-rm",
                        "sh",
                        "-c",
                        MOUNT + " && exec \"$@\"",
                        folder.toString(),
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        FullDiskTest.class.getName(),
                        folder.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(run.getInputStream().readAllBytes(), UTF_8);
        assertThat(run.waitFor()).as(output).isZero();
        assertThat(output).contains("No space left");
    }

    public static void main(String[] args) throws IOException {
        Path ballast = Path.of(args[0], "ballast");
        try (Replica replica = new Replica(Path.of(args[0], "state"), 0, 1)) {
            StateMachine state = replica.state();
            fill(ballast);

            while (state.maintain()) {
                assertThat(state.appliedIndex())
                        .as("memory must not fill instead")
                        .isLessThan(50_000);
                credit(replica);
            }
            credit(replica);
            assertThat(replica.balance("o")).isEqualTo(state.appliedIndex());
            assertThat(state.durableIndex()).isZero();

            Files.delete(ballast);
            await(state::maintain);
            credit(replica);
            await(() -> state.maintain() && state.durableIndex() == state.appliedIndex());

            long applied = state.appliedIndex();
            replica.reopen();
            assertThat(replica.balance("o")).isEqualTo(applied);
            for (long position = 0; position < applied; position++) {
                assertThat(replica.find("o", page(0, position, 1)).getEntriesList())
                        .containsExactly(ENTRY);
            }
            opensOnAFullDisk(replica, Path.of(args[0]), ballast);
            installsASnapshotOnceThereIsRoom(replica, Path.of(args[0]), ballast);
        }
        anIndexFileThatFillsTheDiskIsDeleted(Path.of(args[0], "merged" + Run.SUFFIX));
    }

    private static void opensOnAFullDisk(Replica replica, Path disk, Path ballast) throws IOException {
        StateMachine state = replica.state();
        state.close();
        fill(ballast);
        state.reopen();
        assertThat(replica.balance("o")).isEqualTo(state.appliedIndex());

        Files.delete(ballast);
        // With nothing to flush, as in an idle cluster that is then backed up.
        await(() -> state.maintain() && takesACheckpoint(state, disk.resolve("idle")));
        credit(replica);
        await(() -> state.maintain() && state.durableIndex() == state.appliedIndex());
    }

    private static boolean takesACheckpoint(StateMachine state, Path folder) {
        try {
            return state.checkpoint(folder) > 0;
        } catch (IOException e) {
            return false;
        }
    }

    private static void anIndexFileThatFillsTheDiskIsDeleted(Path file) {
        assertThatThrownBy(() -> RunWriter.write(file, sink -> {
                    for (long hash = 0; ; hash++) {
                        sink.add(hash, hash);
                    }
                }))
                .hasMessageContaining("No space left");
        assertThat(file).doesNotExist();
    }

    private static void installsASnapshotOnceThereIsRoom(Replica replica, Path disk, Path ballast) throws IOException {
        StateMachine state = replica.state();
        Path snapshot = disk.resolve("snapshot");
        long index = state.checkpoint(snapshot);
        credit(replica);

        fill(ballast);
        assertThatThrownBy(() -> state.restore(snapshot, () -> false)).isInstanceOf(IOException.class);
        assertThat(replica.balance("o")).as("the old state").isEqualTo(index + 1);
        Files.delete(ballast);

        // A mount point cannot be deleted, so this fails the disk just after the point of no return.
        String obstacle =
                Files.createDirectory(disk.resolve("state/db/obstacle")).toString();
        assertThat(run("mount", "-t", "tmpfs", "tmpfs", obstacle)).isTrue();
        state.restore(snapshot, () -> run("umount", obstacle));
        assertThat(replica.balance("o")).isEqualTo(index);
    }

    private static boolean run(String... command) {
        try {
            return new ProcessBuilder(command)
                            .inheritIO()
                            .start()
                            .onExit()
                            .join()
                            .exitValue()
                    == 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void fill(Path ballast) {
        assertThatThrownBy(() -> {
                    while (true) {
                        Files.write(ballast, new byte[1 << 20], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
                    }
                })
                .hasMessageContaining("No space left");
    }

    private static void credit(Replica replica) {
        replica.decide(transaction("o", applying(add(total(0, 0), 1), append(0, ENTRY))));
    }

    private static void await(BooleanSupplier condition) {
        for (int tries = 0; !condition.getAsBoolean(); tries++) {
            assertThat(tries).as("tenths of a second waited").isLessThan(1200);
            LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
        }
    }
}
