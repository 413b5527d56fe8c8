package dev.tallowpay.cluster.remote;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.tallowpay.cluster.layout.FirstLayout;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.topology.Topology;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClocksTest {
    @Test
    void onlyClocksThatTheAskingCannotExplainAreNamed() {
        List<Slot> slots = FirstLayout.slots(Topology.load("tiny"));
        long[] offsets = {-3_600_000, 0, 0, 0, 6_000, 20_000};
        Map<Slot, JsonNode> answers = new HashMap<>();
        for (int i = 0; i < offsets.length; i++) {
            answers.put(slots.get(i), JsonNodeFactory.instance.objectNode().put("clock_ms", 5_000_000 + offsets[i]));
        }

        assertThat(Clocks.farOff(answers, Duration.ofSeconds(2)))
                .satisfiesExactly(
                        line -> assertThat(line).contains(slots.get(0).name(), "3600 s behind"),
                        line -> assertThat(line).contains(slots.get(5).name(), "20 s ahead"));
    }
}
