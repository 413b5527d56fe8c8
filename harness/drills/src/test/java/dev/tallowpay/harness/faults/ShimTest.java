package dev.tallowpay.harness.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.harness.faults.ShimControl.Field;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Drives a real JVM with the shim preloaded, and looks at its files afterwards. */
@Timeout(120)
class ShimTest {
    @TempDir
    Path folder;

    private Path data;
    private Shim shim;
    private Process writer;

    /** Obeys "write FILE OFFSET TEXT", "sync FILE" and "time", and answers each with a line. */
    static final class Writer {
        private Writer() {}

        public static void main(String[] arguments) {
            new BufferedReader(new InputStreamReader(System.in, UTF_8))
                    .lines()
                    .forEach(line -> System.out.println(obey(line.split(" ", -1))));
        }

        private static String obey(String[] words) {
            if (words[0].equals("time")) {
                return Long.toString(System.currentTimeMillis());
            }
            try (FileChannel file = FileChannel.open(Path.of(words[1]), CREATE, WRITE)) {
                if (words[0].equals("sync")) {
                    file.force(false);
                } else {
                    file.write(ByteBuffer.wrap(words[3].getBytes(UTF_8)), Long.parseLong(words[2]));
                }
                return "done";
            } catch (IOException e) {
                return e.toString();
            }
        }
    }

    @BeforeEach
    void startWriter() throws Exception {
        data = folder.resolve("data");
        shim = new Shim(folder.resolve("shim"));
        ProcessBuilder command = new ProcessBuilder(Needs.java(Writer.class)).directory(data.toFile());
        command.environment().putAll(Needs.orSkip(() -> shim.attach("node", data, true)));
        writer = command.start();
    }

    @AfterEach
    void stopWriter() {
        if (writer != null) {
            writer.destroyForcibly();
        }
    }

    @Test
    void powerLossKeepsWhatWasSyncedTearsTheNextWriteAndDropsTheRest() throws Exception {
        obey(
                "write log 0 synced.",
                "sync log",
                "write log 7 0123456789",
                "write log 17 later",
                "write safe 0 all",
                "sync safe");

        long lostBytes = losePower();

        String log = Files.readString(data.resolve("log"));
        assertThat(log).startsWith("synced.").hasSizeLessThan(17);
        assertThat("synced.0123456789").startsWith(log);
        assertThat(lostBytes).isEqualTo(22 - log.length());
        assertThat(data.resolve("safe")).hasContent("all");
    }

    @Test
    void powerLossBringsBackBytesThatWereOverwritten() throws Exception {
        obey("write page 0 aaaaaaaaaa", "sync page", "write page 0 b", "write page 4 cccccccccc");

        losePower();

        assertThat(data.resolve("page")).hasContent("aaaaaaaaaa");
    }

    @Test
    void aStalledSyncDoesNotReturnAndSavesNothing() throws Exception {
        obey("write log 0 x");
        shim.control("node").add(Field.SYNCS_STALLED, 1);
        send("sync log");
        while (shim.control("node").get(Field.SYNCS_HELD) == 0) {
            Thread.sleep(5);
        }
        Thread.sleep(100);

        assertThat(writer.inputReader().ready()).isFalse();
        losePower();
        assertThat(data.resolve("log")).isEmptyFile();
    }

    @Test
    void aFullDiskFailsWritesToTheDataFolderAlone() throws Exception {
        shim.control("node").add(Field.DISK_FULL, 1);
        assertThat(ask("write log 0 x")).contains("No space left");
        obey("write ../data-elsewhere 0 x");

        shim.control("node").add(Field.DISK_FULL, -1);
        obey("write log 0 x");
        assertThat(shim.control("node").get(Field.WRITES_REFUSED)).isEqualTo(1);
    }

    @Test
    void aStepMovesTheWallClockOfThatProcess() throws Exception {
        Duration step = Duration.ofHours(-3);
        shim.control("node").add(Field.CLOCK_OFFSET_NANOS, step.toNanos());

        long before = System.currentTimeMillis();
        long seen = Long.parseLong(ask("time"));

        assertThat(seen - step.toMillis()).isBetween(before, System.currentTimeMillis());
    }

    private long losePower() throws IOException, InterruptedException {
        writer.destroyForcibly().waitFor();
        return UnsyncedWrites.drop(shim.undoFolder("node"), data, new Random(1));
    }

    private void obey(String... commands) throws IOException {
        for (String command : commands) {
            assertThat(ask(command)).isEqualTo("done");
        }
    }

    private String ask(String command) throws IOException {
        send(command);
        return writer.inputReader().readLine();
    }

    private void send(String command) throws IOException {
        writer.outputWriter().write(command + "\n");
        writer.outputWriter().flush();
    }
}
