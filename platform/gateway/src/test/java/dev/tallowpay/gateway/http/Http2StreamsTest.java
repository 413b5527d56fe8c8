package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class Http2StreamsTest {
    private final Http2Streams streams = new Http2Streams();
    private final List<Http2Stream> open = new ArrayList<>();
    private final Random random = new Random(1);

    /** With the last step, all ids have one place in the ring. */
    @ParameterizedTest
    @ValueSource(ints = {2, 6, 64, 1 << 16})
    @SuppressWarnings("NullAway") // The table reads only a stream's id.
    void streamsAreFoundUntilTheyAreRemovedInAnyOrder(int step) {
        for (int id = 1, made = 0; made < 5_000; made++, id += step) {
            var stream = new Http2Stream(id, null, null);
            streams.add(stream);
            open.add(stream);
            while (random.nextInt(open.size() + 300) >= 300) {
                Http2Stream closed = open.remove(random.nextInt(open.size()));
                assertThat(streams.get(closed.id)).isSameAs(closed);
                streams.remove(closed);
                streams.remove(closed);
                assertThat(streams.get(closed.id)).isNull();
            }
            assertThat(streams.size()).isEqualTo(open.size());
        }
        assertThat(streams.snapshot()).containsExactlyInAnyOrderElementsOf(open);
    }
}
