package dev.tallowpay.raft.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class BlocksTest {
    private static final int BYTES = 14_000;

    /** A file of ones, of which a range cannot be read. */
    private static Blocks.Source badFrom(int from, int until) {
        return (into, position) -> {
            if (position < until && position + into.remaining() > from) {
                throw new IOException("Input/output error");
            }
            int count = into.remaining();
            while (into.hasRemaining()) {
                into.put((byte) 1);
            }
            return count;
        };
    }

    @Test
    void onlyTheUnreadableBlockIsZeroed() throws IOException {
        ByteBuffer read = ByteBuffer.allocate(BYTES);
        byte[] expected = new byte[BYTES];
        Arrays.fill(expected, (byte) 1);
        Arrays.fill(expected, 4096, 8192, (byte) 0);

        assertThat(Blocks.readOrZero(badFrom(5_000, 5_001), 0, read)).isEqualTo(8192);
        assertThat(read.array()).isEqualTo(expected);
    }

    @Test
    void aDiskThatGivesNothingFails() {
        assertThatThrownBy(() -> Blocks.readOrZero(badFrom(0, BYTES), 0, ByteBuffer.allocate(BYTES)))
                .hasMessage("Input/output error");
    }
}
