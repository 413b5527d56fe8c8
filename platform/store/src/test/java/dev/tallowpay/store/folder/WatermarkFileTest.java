package dev.tallowpay.store.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tallowpay.raft.EntryId;
import dev.tallowpay.store.folder.PositionFile.Contents;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.zip.CRC32C;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class WatermarkFileTest {
    @TempDir
    Path folder;

    @Test
    void itHoldsOnlyForItsOwnClusterAndGroup() throws IOException {
        var contents = new Contents(new EntryId(9, 3, -7, 13), Optional.of(new EntryId(5, 2, 11, -17)));
        try (WatermarkFile file = file(1, 2)) {
            file.write(contents);
        }

        assertThat(file(1, 2).read()).isEqualTo(contents);
        assertThat(file(1, 5).read()).isEqualTo(new Contents(EntryId.ORIGIN));
        assertThatIOException().isThrownBy(file(4, 2)::read);
    }

    @Test
    void oneOfFormat3StillCounts() throws IOException {
        ByteBuffer old = ByteBuffer.allocate(28).putLong(1).putLong(9).putLong(3);
        CRC32C crc = new CRC32C();
        crc.update(old.array(), 0, old.position());
        Files.write(
                folder.resolve("watermark"), old.putInt((int) crc.getValue()).array());

        assertThat(file(1, 2).read()).isEqualTo(new Contents(new EntryId(9, 3, 0, 0)));
    }

    @Test
    @Timeout(120)
    void itsNameAndEveryWriteAreSyncedWhileItStaysOpen() throws IOException, InterruptedException {
        BlockingQueue<Path> synced = new LinkedBlockingQueue<>();
        try (var events = new RecordingStream();
                WatermarkFile file = file(1, 2)) {
            events.enable("jdk.FileForce").withoutThreshold();
            events.onEvent(event -> Optional.ofNullable(event.getString("path"))
                    .map(name -> Path.of(name).normalize())
                    .filter(path -> path.startsWith(folder))
                    .ifPresent(synced::add));
            events.startAsync();

            file.write(new Contents(new EntryId(1, 1, 1, 1)));
            assertThat(List.of(synced.take(), synced.take()))
                    .containsExactlyInAnyOrder(folder, folder.resolve("watermark"));
            file.write(new Contents(new EntryId(2, 1, 1, 2)));
            assertThat(synced.take()).isEqualTo(folder.resolve("watermark"));
        }
    }

    private WatermarkFile file(long cluster, int group) {
        return new WatermarkFile(folder.resolve("watermark"), cluster, group);
    }
}
