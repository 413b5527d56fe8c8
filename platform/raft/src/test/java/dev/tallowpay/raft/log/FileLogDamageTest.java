package dev.tallowpay.raft.log;

import static dev.tallowpay.raft.log.FileLogFixture.entries;
import static dev.tallowpay.raft.log.FileLogFixture.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.raft.Ballot;
import dev.tallowpay.raft.wire.Entry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FileLogDamageTest {
    private static final Entry FIRST = entry(1, "first");
    private static final Entry SECOND = entry(1, "second");
    private static final Entry THIRD = entry(2, "third");

    @TempDir
    Path folder;

    private FileLogFixture fixture() {
        return new FileLogFixture(folder, 1 << 20);
    }

    private Path firstFile() {
        return folder.resolve("0000000000000001.log");
    }

    /** Returns the length of the first frame. */
    private int writeTwoFrames(FileLogFixture fixture) throws Exception {
        try (FileLog log = fixture.open()) {
            log.save(new Ballot(1, 2));
            log.append(FIRST);
            fixture.sync(log);
            int firstFrameBytes = (int) log.bytes();
            log.append(SECOND);
            log.save(new Ballot(2, 0));
            fixture.sync(log);
            return firstFrameBytes;
        }
    }

    @Test
    void aLastFrameTornAtAnyByteIsCutOffAndTheLogCarriesOn() throws Exception {
        FileLogFixture fixture = fixture();
        int intact = writeTwoFrames(fixture);
        byte[] whole = Files.readAllBytes(firstFile());
        for (int at = intact; at < whole.length; at++) {
            byte[] flipped = whole.clone();
            flipped[at] ^= 1;
            for (byte[] torn : new byte[][] {Arrays.copyOf(whole, at), flipped}) {
                Files.write(firstFile(), torn);
                try (FileLog log = fixture.open()) {
                    assertThat(log.ballot()).isEqualTo(new Ballot(1, 2));
                    log.append(THIRD);
                    fixture.sync(log);
                }
                try (FileLog log = fixture.open()) {
                    assertThat(entries(log)).containsExactly(FIRST, THIRD);
                }
            }
        }
    }

    @Test
    void aChangeToAnyByteOfAnEarlierFrameIsCorruptionAndTheFileIsLeftAlone() throws Exception {
        FileLogFixture fixture = fixture();
        int firstFrameBytes = writeTwoFrames(fixture);
        byte[] whole = Files.readAllBytes(firstFile());
        for (int at = 0; at < firstFrameBytes; at++) {
            byte[] damaged = whole.clone();
            damaged[at] ^= 0x10;
            Files.write(firstFile(), damaged);

            assertThatThrownBy(fixture::open)
                    .isInstanceOf(CorruptLogException.class)
                    .hasMessageContaining("the log is damaged");
            assertThat(firstFile()).hasBinaryContent(damaged);
        }
    }

    @Test
    void damageAmongEntriesThatTheStateHoldsCostsOnlyTheOldPartOfTheLog() throws Exception {
        for (int segmentBytes : new int[] {1, 1 << 20}) {
            FileLogFixture fixture = new FileLogFixture(folder.resolve("of-" + segmentBytes), segmentBytes);
            int firstFrameBytes = writeTwoFrames(fixture);
            try (FileLog log = fixture.open()) {
                log.append(THIRD);
                fixture.sync(log);
            }
            Path first = fixture.files().getFirst();
            byte[] whole = Files.readAllBytes(first);
            for (int at = 0; at < firstFrameBytes; at++) {
                byte[] damaged = whole.clone();
                damaged[at] ^= 0x10;
                Files.write(first, damaged);
                try (FileLog log = fixture.open(Disk.SYSTEM, 2)) {
                    assertThat(log.ballot()).isEqualTo(new Ballot(2, 0));
                    assertThat(log.base().index()).isBetween(1L, 2L);
                    assertThat(log.last().index()).isEqualTo(3);
                    assertThat(entries(log)).endsWith(THIRD);
                }
            }

            try (FileLog log = fixture.open(Disk.SYSTEM, 2)) {
                fixture.sync(log);
                log.compact(3, 100);
            }
            assertThat(first).doesNotExist();
            try (FileLog log = fixture.open()) {
                assertThat(log.last().index()).isEqualTo(3);
            }
        }
    }

    @Test
    void aSegmentThatCannotBeReadIsCondemned() throws Exception {
        FileLogFixture fixture = fixture();
        writeTwoFrames(fixture);
        try (FileLog log = fixture.open()) {
            Files.delete(firstFile());
            Files.createDirectory(firstFile());

            assertThat(entries(log)).isEmpty();
            assertThat(log.endsInDamage()).isTrue();
        }
    }

    @Test
    void aNewSegmentThatNeverGotItsFirstFrameIsReused() throws Exception {
        FileLogFixture fixture = fixture();
        writeTwoFrames(fixture);
        Files.write(folder.resolve("0000000000000002.log"), new byte[7]);
        try (FileLog log = fixture.open()) {
            log.append(THIRD);
            fixture.sync(log);
        }
        Files.delete(firstFile());

        try (FileLog log = fixture.open()) {
            assertThat(log.ballot()).isEqualTo(new Ballot(2, 0));
            assertThat(log.base().index()).isEqualTo(2);
            assertThat(entries(log)).containsExactly(THIRD);
        }
    }

    @Test
    void aShortenedOrMissingOlderSegmentIsCorruption() throws Exception {
        FileLogFixture fixture = new FileLogFixture(folder, 1);
        writeTwoFrames(fixture);
        writeTwoFrames(fixture);
        Path middle = fixture.files().get(1);

        Files.write(middle, Arrays.copyOf(Files.readAllBytes(middle), 30));
        assertThatThrownBy(fixture::open)
                .isInstanceOf(CorruptLogException.class)
                .hasMessageContaining("bad frame");
        Files.delete(middle);
        assertThatThrownBy(fixture::open)
                .isInstanceOf(CorruptLogException.class)
                .hasMessageContaining("missing");
    }

    @Test
    void anEntryThatRotsAfterOpeningIsNotReturned() throws Exception {
        FileLogFixture fixture = fixture();
        int firstFrameBytes = writeTwoFrames(fixture);
        try (FileLog log = fixture.open()) {
            byte[] bytes = Files.readAllBytes(firstFile());
            bytes[firstFrameBytes - 1] ^= 1;
            Files.write(firstFile(), bytes);

            assertThat(entries(log)).isEmpty();
            assertThat(log.endsInDamage()).isTrue();
        }
    }

    @Test
    void aLaterFormatIsRefusedByName() throws Exception {
        CRC32C crc = new CRC32C();
        crc.update(
                ByteBuffer.allocate(20).putInt(3).putInt(0).putLong(1).putInt(0).flip());
        ByteBuffer frame = ByteBuffer.allocate(16).putInt(0x54504c47).putInt(3).putInt(0);
        Files.write(firstFile(), frame.putInt((int) crc.getValue()).array());

        assertThatThrownBy(fixture()::open).hasMessageContaining("log format 3");
    }

    /** The failed sync also loses what was written, as Linux may. */
    @Test
    void aSyncIsNotReportedWhileTheDiskFailsAndTheFrameIsWrittenAgainAfterwards() throws Exception {
        AtomicBoolean broken = new AtomicBoolean(true);
        Semaphore failures = new Semaphore(0);
        Disk disk = new Disk() {
            @Override
            public void sync(Path file, FileChannel channel, long length) throws IOException {
                if (broken.get()) {
                    channel.write(ByteBuffer.allocate((int) length + 9), 0);
                    failures.release();
                    throw new IOException("No space left on device");
                }
                Disk.super.sync(file, channel, length);
            }
        };
        FileLogFixture fixture = fixture();
        try (FileLog log = fixture.open(disk)) {
            log.append(FIRST);
            log.sync(() -> {});
            failures.acquire(3);
            assertThat(fixture.syncFinished()).isFalse();
            assertThat(log.failing()).isTrue();

            broken.set(false);
            fixture.finishSync();
            assertThat(log.failing()).isFalse();
            assertThat(firstFile()).hasSize(log.bytes());
        }
        try (FileLog log = fixture.open()) {
            assertThat(entries(log)).containsExactly(FIRST);
        }
    }
}
