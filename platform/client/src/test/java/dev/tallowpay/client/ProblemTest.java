package dev.tallowpay.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.client.Messages.Problem;
import dev.tallowpay.client.Messages.TopUp;
import org.junit.jupiter.api.Test;

class ProblemTest {
    @Test
    void aProxysProblemWithoutADetailKeepsItsCode() {
        Problem problem = Json.read("{\"status\":503,\"code\":\"unavailable\"}", Problem.class)
                .orElseThrow();

        assertThat(problem.code()).isEqualTo("unavailable");
        assertThat(problem.detail()).isEmpty();
    }

    @Test
    void aDeclineNamesTheProductThatRanOut() {
        assertThat(Json.read("{\"status\":409,\"code\":\"out_of_stock\",\"sku\":\"a\"}", Problem.class))
                .contains(new Problem(409, "out_of_stock", "", null, "a"));
    }

    @Test
    void aTopUpSaysWhetherItsCreditWasLost() {
        String members = "{\"shopper\":\"s\",\"amount\":5,\"request_id\":\"r\"";

        assertThat(Json.read(members + "}", TopUp.class)).contains(new TopUp("s", 5, "r"));
        assertThat(Json.read(members + ",\"credit_lost\":true}", TopUp.class)).contains(new TopUp("s", 5, "r", true));
    }
}
