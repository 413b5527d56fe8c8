package dev.tallowpay.cluster.launch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class SchedulingTest {
    @Test
    void aThousandNodesDoWithoutTheOptimisingCompilerOnlyIfTheyShareOneMachine() {
        assertThat(new Scheduling(Collections.nCopies(1000, Tier.PRICING)).compilerFlags(32))
                .containsExactly("-XX:TieredStopAtLevel=1", "-XX:CompileThresholdScaling=0.1");
        assertThat(new Scheduling(Collections.nCopies(42, Tier.PRICING)).compilerFlags(8))
                .isEmpty();
    }

    @Test
    void innerTiersGiveWayOnlyToAGatewayOnTheirMachine() {
        var mixed = new Scheduling(List.of(Tier.GATEWAY, Tier.STORE));

        assertThat(mixed.prefixFor(Tier.GATEWAY)).isEmpty();
        assertThat(mixed.prefixFor(Tier.STORE)).containsExactly("nice", "-n", "5");
        assertThat(new Scheduling(List.of(Tier.STORE)).prefixFor(Tier.STORE)).isEmpty();
    }

    @Test
    void aCrowdRunsUnderTheBatchPolicy() throws IOException {
        List<String> command =
                new ArrayList<>(new Scheduling(Collections.nCopies(250, Tier.GATEWAY)).prefixFor(Tier.GATEWAY));
        command.addAll(List.of("sh", "-c", "chrt --pid $$"));

        byte[] said = new ProcessBuilder(command).start().getInputStream().readAllBytes();

        assertThat(new String(said, UTF_8)).contains("SCHED_BATCH");
    }
}
