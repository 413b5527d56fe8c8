package dev.tallowpay.store.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.table.WriteBuffer.Write;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class KeyOrderTest {
    private static final byte[] BYTES = {0, 0, 1, 127, -128, -1};

    @SuppressWarnings("ArrayRecordComponent")
    private record Put(byte[] key, byte[] value) implements Write {}

    /** Keys repeat, are beginnings of each other, and end in zeros. */
    @Property(tries = 300, seed = "2")
    void sortsAsAStableSortDoes(@ForAll long seed) {
        Random random = new Random(seed);
        Write[] writes = new Write[random.nextInt(1 << random.nextInt(12))];
        for (int i = 0; i < writes.length; i++) {
            byte[] earlier = i == 0 ? new byte[0] : writes[random.nextInt(i)].key();
            byte[] key = Arrays.copyOf(earlier, Math.max(0, earlier.length + random.nextInt(-3, 9)));
            for (int changes = random.nextInt(3); changes > 0 && key.length > 0; changes--) {
                key[random.nextInt(key.length)] = BYTES[random.nextInt(BYTES.length)];
            }
            writes[i] = new Put(key, new byte[0]);
        }
        Write[] expected = writes.clone();
        Arrays.sort(expected, (one, other) -> Arrays.compareUnsigned(one.key(), other.key()));

        KeyOrder.sort(writes);

        assertThat(writes).isEqualTo(expected);
    }
}
