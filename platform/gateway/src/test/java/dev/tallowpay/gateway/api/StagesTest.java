package dev.tallowpay.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.api.Stages.Stage;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.DismissingEdge;
import dev.tallowpay.gateway.kit.Http2Wire;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.rpc.sim.VirtualLoop;
import dev.tallowpay.rpc.sim.VirtualTime;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StagesTest {
    private final VirtualLoop loop = new VirtualLoop(new VirtualTime());
    private final Stages stages = new Stages(loop);
    private final List<String> ran = new ArrayList<>();

    @Test
    void requestsGoStageByStageAndAllEndInTheirTurn() {
        for (int turn = 0; turn < 2; turn++) {
            ran.clear();
            loop.run(() -> List.of("a", "b").forEach(this::begin));
            assertThat(ran).containsExactly("token a", "token b", "answer a", "answer b");
        }
    }

    @Test
    void anAnswerMayBeginTheNextRequestOfItsPipeline() {
        loop.run(() -> stages.add(Stage.ANSWER, () -> begin("next")));

        assertThat(ran).containsExactly("token next", "answer next");
    }

    @Test
    void nobodyWaitsForAFloodThatIsRefusedUnread() {
        loop.run(() -> {
            begin("a");
            for (int i = 0; i < Stages.BATCH; i++) {
                stages.makeRoom(0);
            }
            assertThat(ran).containsExactly("token a", "answer a");
        });
    }

    @Test
    void aBugThatARequestMeetsCostsOnlyItsConnection() throws IOException {
        try (var gateway = new TestGateway(new DismissingEdge(attempt -> {
                    if (attempt.request().getKey().equals("bug")) {
                        throw new IllegalStateException("a bug");
                    }
                    return TestGateway.receipt(attempt);
                }));
                var unlucky = new Http2Wire(gateway.socket(), false);
                var other = new Http2Wire(gateway.socket(), false)) {
            unlucky.send(Call.checkout("bug"));
            unlucky.awaitClose();

            assertThat(other.call(Call.checkout("k")).status()).isEqualTo(201);
        }
    }

    private void begin(String name) {
        stages.makeRoom(0);
        stages.add(Stage.TOKEN, () -> {
            ran.add("token " + name);
            stages.add(Stage.ANSWER, () -> ran.add("answer " + name));
        });
    }
}
