package dev.tallowpay.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.kit.TestGateway;
import java.net.URI;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;

/** The client's greeting against a real gateway, which only this module can start. */
class GreetingTest {
    private final AtomicInteger asked = new AtomicInteger();
    private final Set<Long> sources = ConcurrentHashMap.newKeySet();

    /** Has room for the first who asks. */
    private final Edge edge = new Edge() {
        @Override
        public void submit(Attempt attempt, Consumer<Verdict> done) {
            throw new AssertionError("a greeting is no attempt");
        }

        @Override
        public boolean promiseRoom(long source) {
            sources.add(source);
            return asked.incrementAndGet() == 1;
        }
    };

    @Test
    void bringsTheEdgesAnswerOnlyWhenItAsks() throws Exception {
        try (var gateway = new TestGateway(edge)) {
            URI url = URI.create("http://127.0.0.1:" + gateway.address().getPort());
            SSLContext unused = SSLContext.getDefault();
            // A cold gateway may take longer than a greeting waits.
            assertThat(Stream.generate(() -> Greeting.send(url, unused, false, () -> {}))
                            .limit(20)
                            .anyMatch(Welcome.UNSAID::equals))
                    .isTrue();

            assertThat(Greeting.send(url, unused, true, () -> {})).isEqualTo(Welcome.ROOM);
            assertThat(Greeting.send(url, unused, true, () -> {})).isEqualTo(Welcome.NO_ROOM);
            assertThat(asked).hasValue(2);
            assertThat(sources).hasSize(1).doesNotContain(0L);
        }
    }
}
