package dev.tallowpay.raft.log;

import static dev.tallowpay.raft.log.FileLogFixture.entries;
import static dev.tallowpay.raft.log.FileLogFixture.entry;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tallowpay.raft.Ballot;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.wire.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalizedSegmentsTest {
    private static final Locale ARABIC = Locale.forLanguageTag("ar-EG");
    private static final int SEGMENT_BYTES = 1_000;

    @TempDir
    Path root;

    @Test
    void aLogThatIsWrittenUnderOtherDigitsIsFoundAgain() throws Exception {
        Locale before = Locale.getDefault(Locale.Category.FORMAT);
        Locale.setDefault(Locale.Category.FORMAT, ARABIC);
        try {
            List<Entry> written = write(log(), Position.ORIGIN, 3, "a");
            try (FileLog log = new FileLogFixture(log(), SEGMENT_BYTES).open()) {
                assertThat(entries(log)).isEqualTo(written);
            }
        } finally {
            Locale.setDefault(Locale.Category.FORMAT, before);
        }
    }

    @Test
    void anOldLogOpensWholeEvenIfItsMigrationWasCutShort() throws Exception {
        List<Entry> written = runOldRelease(Position.ORIGIN, 60, "a");
        assertOpensWith(written, Position.ORIGIN);

        for (long number = 1; number <= 2; number++) {
            Files.move(new Segment(log(), number).file(), localized(number));
        }
        assertOpensWith(written, Position.ORIGIN);
    }

    /** With payloads of one length, the earlier run's frames begin just where the later run's end. */
    @ParameterizedTest
    @CsvSource({"0, b", "3, b", "3, longer", "25, b", "25, longer", "90, b"})
    void theLatestRunIsToldFromTheRemainsOfAnEarlierOne(int entries, String payload) throws Exception {
        runOldRelease(Position.ORIGIN, 60, "a");
        Position state = new Position(60, 1);

        assertOpensWith(runOldRelease(state, entries, payload), state);
    }

    /** The replica was killed, found no log at its next start, and has taken no entry since. */
    @Test
    void entriesThatARestartForgotComeBack() throws Exception {
        List<Entry> written = runOldRelease(Position.ORIGIN, 60, "a");
        Position state = new Position(40, 1);
        runOldRelease(state, 0, "b");

        LocalizedSegments.adopt(log());

        try (FileLog log = new FileLogFixture(log(), SEGMENT_BYTES).open(Disk.SYSTEM, state.index())) {
            assertThat(entries(log)).endsWith(written.subList(40, 60).toArray(Entry[]::new));
        }
    }

    @Test
    void aLogThatWasSinceBegunUnderAnotherLocaleIsLeftAsItIs() throws Exception {
        runOldRelease(Position.ORIGIN, 60, "a");
        Position state = new Position(60, 1);

        assertOpensWith(write(log(), state, 3, "b"), state);
    }

    private void assertOpensWith(List<Entry> expected, Position base) throws IOException {
        LocalizedSegments.adopt(log());
        try (FileLog log = new FileLogFixture(log(), SEGMENT_BYTES).open(Disk.SYSTEM, base.index())) {
            assertThat(log.base()).isEqualTo(base);
            assertThat(log.ballot()).isEqualTo(new Ballot(base.term() + 1, 0));
            assertThat(entries(log)).isEqualTo(expected);
            assertThat(log.holdsDamage()).isFalse();
        }
    }

    /** Release 0.4.0 began at segment 1, and wrote over the beginnings of the files that were there. */
    private List<Entry> runOldRelease(Position state, int entries, String payload) throws Exception {
        assumeTrue("UTF-8".equals(System.getProperty("sun.jnu.encoding")), "needs file names in UTF-8");
        Path run = Files.createTempDirectory(root, "run");
        List<Entry> written = write(run, state, entries, payload);
        Files.createDirectories(log());
        for (long number : Recovery.segmentNumbers(run)) {
            Files.write(localized(number), Files.readAllBytes(new Segment(run, number).file()), CREATE, WRITE);
        }
        return written;
    }

    private static List<Entry> write(Path folder, Position state, int entries, String payload) throws Exception {
        FileLogFixture fixture = new FileLogFixture(folder, SEGMENT_BYTES);
        List<Entry> written = new ArrayList<>();
        try (FileLog log = fixture.open()) {
            log.endAt(state);
            log.save(new Ballot(state.term() + 1, 0));
            fixture.sync(log);
            for (int i = 0; i < entries; i++) {
                written.add(entry(state.term() + 1, payload + (10 + i)));
                log.append(written.getLast());
                fixture.sync(log);
            }
        }
        return written;
    }

    private Path localized(long number) {
        return log().resolve(String.format(ARABIC, "%016d.log", number));
    }

    private Path log() {
        return root.resolve("log");
    }
}
