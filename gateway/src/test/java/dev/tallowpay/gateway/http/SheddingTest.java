package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.Protocol;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Wire;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SheddingTest {
    private static final int CALLERS = 400;

    private final AtomicInteger handled = new AtomicInteger();

    private final Edge slowEdge = (attempt, done) -> {
        handled.incrementAndGet();
        LockSupport.parkNanos(1_000_000);
        done.accept(TestGateway.receipt(attempt));
    };

    @ParameterizedTest
    @EnumSource
    void aBacklogThatTakesTooLongIsHungUpOnButWhatWasReadIsAnswered(Protocol protocol) throws Exception {
        try (TestGateway gateway = new TestGateway(slowEdge)) {
            List<Wire> crowd = new ArrayList<>();
            while (crowd.size() < CALLERS) {
                crowd.add(protocol.over(gateway.socket()));
                crowd.getLast().call(Call.checkout("warm"));
            }
            handled.set(0);
            Runnable thaw = gateway.freeze();
            for (Wire wire : crowd) {
                wire.send(Call.checkout("late"));
            }
            Thread.sleep(300);
            thaw.run();

            long answered = crowd.stream().filter(SheddingTest::isAnswered).count();
            assertThat(answered).isPositive().isLessThan(CALLERS).isEqualTo(handled.get());
            try (Wire next = protocol.over(gateway.socket())) {
                assertThat(next.call(Call.checkout("next")).status()).isEqualTo(201);
            }
        }
    }

    private static boolean isAnswered(Wire wire) {
        try (wire) {
            return wire.read().status() == 201;
        } catch (IOException hungUp) {
            return false;
        }
    }
}
