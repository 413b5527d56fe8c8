package dev.tallowpay.raft.log;

import static dev.tallowpay.raft.log.FileLogFixture.entries;
import static dev.tallowpay.raft.log.FileLogFixture.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.raft.wire.Entry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class SpareSegmentTest {
    private static final int SEGMENT_BYTES = 4 << 20;

    @TempDir
    Path folder;

    private final List<Entry> written = new ArrayList<>();

    @Test
    void aLogThatEndsInZerosOpensWholeAndCarriesOn() throws Exception {
        FileLogFixture fixture = new FileLogFixture(folder, SEGMENT_BYTES);
        for (int run = 0; run < 2; run++) {
            try (FileLog log = fixture.open()) {
                assertThat(entries(log).equals(written)).as("all entries").isTrue();
                writeUntilASpareIsInUse(fixture, log);
            }
        }
    }

    @Test
    void aSegmentThatEndsEarlyLosesItsZerosBeforeTheNextBegins() throws Exception {
        FileLogFixture fixture = new FileLogFixture(folder, SEGMENT_BYTES);
        try (FileLog log = fixture.open()) {
            writeUntilASpareIsInUse(fixture, log);
            write(fixture, log, 40_000, "x");
            write(fixture, log, 1, "in the next segment");

            Path endedEarly = log.files().reversed().get(1);
            assertThat(Files.size(endedEarly)).isLessThan(SEGMENT_BYTES);
            log.verify(endedEarly);
        }
        try (FileLog log = fixture.open()) {
            assertThat(entries(log).equals(written)).as("all entries").isTrue();
        }
    }

    @Test
    void aFinishedSegmentThatIsFoundDamagedIsDroppedOnceTheStateHoldsIt() throws Exception {
        FileLogFixture fixture = new FileLogFixture(folder, SEGMENT_BYTES);
        try (FileLog log = fixture.open()) {
            writeUntilASpareIsInUse(fixture, log);
            Path oldest = log.files().getFirst();
            byte[] bytes = Files.readAllBytes(oldest);
            bytes[bytes.length - 1] ^= 1;
            Files.write(oldest, bytes);
            assertThatThrownBy(() -> log.verify(oldest)).isInstanceOf(CorruptLogException.class);

            log.condemn(oldest);
            log.compact(0, 100);
            assertThat(log.base().index()).isZero();
            log.compact(log.last().index(), 100);
            assertThat(log.base().index()).isPositive();
        }
        fixture.open().close();
    }

    @ParameterizedTest(name = "as it is: {0}")
    @ValueSource(booleans = {false, true})
    void aRetiredSegmentIsUsedAgainAndNoneOfItsRecordsCounts(boolean asItIs, @TempDir Path links) throws Exception {
        FileLogFixture fixture = new FileLogFixture(folder, SEGMENT_BYTES);
        long last;
        try (FileLog log = fixture.open()) {
            if (asItIs) {
                log.reuseFiles();
            }
            writeUntilARetiredFileIsInUse(fixture, log, links);
            byte[] newest = Files.readAllBytes(log.files().getLast());
            assertThat(newest[SEGMENT_BYTES / 2]).isEqualTo(asItIs ? (byte) 'y' : 0);
            assertThat(Arrays.equals(
                            newest,
                            SEGMENT_BYTES / 2,
                            SEGMENT_BYTES,
                            new byte[SEGMENT_BYTES / 2],
                            0,
                            SEGMENT_BYTES / 2))
                    .as("zeros follow")
                    .isEqualTo(!asItIs);
            for (Path file : log.files()) {
                log.verify(file);
            }
            last = log.last().index();
        }
        try (FileLog log = fixture.open()) {
            assertThat(log.last().index()).isEqualTo(last);
        }
    }

    @Test
    void segmentsThatAreRetiredTogetherAreAllUsedAgain(@TempDir Path links) throws Exception {
        Path leftOver = Files.createFile(folder.resolve("retired-1"));
        Set<Path> retired = new HashSet<>();
        try (ExecutorService background = Executors.newSingleThreadExecutor()) {
            SpareSegment spare = new SpareSegment(folder, 4_096, background);
            for (int number = 2; number < 14; number++) {
                Path segment = Files.write(new Segment(folder, number).file(), new byte[4_096]);
                retired.add(Files.createLink(links.resolve(segment.getFileName()), segment));
                spare.retire(segment);
            }

            for (int number = 14; number < 26; number++) {
                Path segment = new Segment(folder, number).file();
                spare.segmentReached(4_096, true);
                background.submit(() -> {}).get();

                assertThat(spare.become(segment)).isTrue();
                assertThat(isAmong(retired, segment)).isTrue();
            }
        }
        assertThat(leftOver).doesNotExist();
    }

    /** All frames are alike, so whole records of the file's first use lie just where the torn frame's should. */
    @Test
    void aTornFrameOverOldRecordsIsCutOff(@TempDir Path links) throws Exception {
        FileLogFixture fixture = new FileLogFixture(folder, SEGMENT_BYTES);
        Path newest;
        byte[] before;
        long last;
        try (FileLog log = fixture.open()) {
            log.reuseFiles();
            writeUntilARetiredFileIsInUse(fixture, log, links);
            newest = log.files().getLast();
            before = Files.readAllBytes(newest);
            last = log.last().index();
            write(fixture, log, 1, "z".repeat(SEGMENT_BYTES / 7));
        }
        byte[] torn = Files.readAllBytes(newest);
        int records = LogFormat.frameEnd(ByteBuffer.wrap(torn), 0) + LogFormat.FRAME_HEADER_BYTES;
        System.arraycopy(before, records, torn, records, before.length - records);
        assertThat(LogFormat.recordIntact(ByteBuffer.wrap(torn), records)).isTrue();
        Files.write(newest, torn);

        try (FileLog log = fixture.open()) {
            assertThat(log.last().index()).isEqualTo(last);
        }
    }

    private void writeUntilARetiredFileIsInUse(FileLogFixture fixture, FileLog log, Path links) throws Exception {
        Set<Path> retired = new HashSet<>();
        do {
            write(fixture, log, 1, "y".repeat(SEGMENT_BYTES / 7));
            // A second link keeps the file system from giving the file's number to another.
            Path link = links.resolve(log.files().getFirst().getFileName());
            if (log.files().size() > 2 && retired.add(link)) {
                Files.createLink(link, log.files().getFirst());
                log.compact(log.last().index(), 2);
            }
            Thread.sleep(50);
        } while (!isAmong(retired, log.files().getLast()));
    }

    private static boolean isAmong(Set<Path> links, Path file) throws IOException {
        for (Path link : links) {
            if (Files.isSameFile(link, file)) {
                return true;
            }
        }
        return false;
    }

    private void writeUntilASpareIsInUse(FileLogFixture fixture, FileLog log) throws Exception {
        do {
            write(fixture, log, 1, "y".repeat(SEGMENT_BYTES / 5));
            Thread.sleep(50);
        } while (segmentFileBytes(fixture) == log.bytes());
    }

    private void write(FileLogFixture fixture, FileLog log, int count, String text) throws InterruptedException {
        for (int i = 0; i < count; i++) {
            written.add(entry(1, text));
            log.append(written.getLast());
        }
        fixture.sync(log);
    }

    private static long segmentFileBytes(FileLogFixture fixture) throws IOException {
        return fixture.files().stream()
                .filter(file -> file.toString().endsWith(".log"))
                .mapToLong(file -> file.toFile().length())
                .sum();
    }
}
