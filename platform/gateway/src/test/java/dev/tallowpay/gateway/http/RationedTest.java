package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.kit.HeldEdge;
import dev.tallowpay.gateway.kit.TestGateway;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RationedTest {
    @Test
    void takesUpAFewInEachTurn() throws Exception {
        Map<Long, List<Integer>> byTurn = new LinkedHashMap<>();
        CountDownLatch takenUp = new CountDownLatch(7);
        try (TestGateway gateway = new TestGateway(new HeldEdge())) {
            Rationed newcomers = new Rationed(gateway.loop(), 3);
            gateway.loop().execute(() -> {
                for (int i = 0; i < 7; i++) {
                    int number = i;
                    newcomers.add(() -> {
                        byTurn.computeIfAbsent(gateway.loop().previousPoll(), _ -> new ArrayList<>())
                                .add(number);
                        takenUp.countDown();
                    });
                }
            });

            assertThat(takenUp.await(30, TimeUnit.SECONDS)).isTrue();
        }
        assertThat(byTurn.values()).containsExactly(List.of(0, 1, 2), List.of(3, 4, 5), List.of(6));
    }
}
