package dev.tallowpay.store.state;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FramesTest {
    private static final int FRAMES = 5;

    private static byte[] journal() {
        var file = new ByteArrayOutputStream();
        for (int n = 0; n < FRAMES; n++) {
            var record = new Packer();
            record.fixed(-1 - n, Long.BYTES);
            record.fixed(n, Long.BYTES);
            var frame = new Packer();
            Frames.pack(frame, record, file.size());
            file.write(frame.array(), 0, frame.size());
        }
        return file.toByteArray();
    }

    @Test
    void aGrowingFileMayEndAnywhereAfterItsFinishedPartButNotWithin(@TempDir Path folder) throws IOException {
        byte[] whole = journal();
        int finished = whole.length / FRAMES * (FRAMES - 2);
        for (int length = 0; length <= whole.length; length++) {
            Path file = Files.write(folder.resolve("cut"), Arrays.copyOf(whole, length));
            if (length < finished) {
                assertThatThrownBy(() -> Frames.verify(file, 0, finished)).isInstanceOf(DamageException.class);
            } else {
                assertThatCode(() -> Frames.verify(file, 0, finished)).doesNotThrowAnyException();
            }
        }
    }

    @Test
    void everyFlippedBitIsFoundThoughItLengthensAFramePastTheEnd(@TempDir Path folder) throws IOException {
        for (int bit = 0; bit < journal().length * Byte.SIZE; bit++) {
            byte[] damaged = journal();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            Path file = Files.write(folder.resolve("damaged"), damaged);

            assertThatThrownBy(() -> Frames.verify(file, 0, damaged.length))
                    .as("bit %d", bit)
                    .isInstanceOf(DamageException.class);
        }
    }
}
