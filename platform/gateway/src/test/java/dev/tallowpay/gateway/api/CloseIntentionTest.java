package dev.tallowpay.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.HeldEdge;
import dev.tallowpay.gateway.kit.Protocol;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Wire;
import org.junit.jupiter.api.Test;

class CloseIntentionTest {
    @Test
    void aCloseIsKnownByTheKeyThatItClosesHoweverThatIsSpelled() throws Exception {
        HeldEdge edge = new HeldEdge();
        try (TestGateway gateway = new TestGateway(edge);
                Wire wire = Protocol.HTTP_2.over(gateway.socket())) {
            wire.send(Call.checkout("a/b"));
            long write = edge.next().attempt().head().intention();
            wire.send(Call.of("POST", "/v1/keys/%22a%2Fb%22/close").as("shopper:ann"));

            assertThat(edge.next().attempt().head().intention()).isEqualTo(~write);
        }
    }
}
