package dev.tallowpay.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.client.Messages.Problem;
import org.junit.jupiter.api.Test;

class ProblemTest {
    @Test
    void aProxysProblemWithoutADetailKeepsItsCode() {
        Problem problem = Json.read("{\"status\":503,\"code\":\"unavailable\"}", Problem.class)
                .orElseThrow();

        assertThat(problem.code()).isEqualTo("unavailable");
        assertThat(problem.detail()).isEmpty();
    }
}
