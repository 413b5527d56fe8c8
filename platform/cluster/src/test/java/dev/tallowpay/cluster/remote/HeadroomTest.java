package dev.tallowpay.cluster.remote;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tallowpay.cluster.layout.FirstLayout;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.topology.Topology;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HeadroomTest {
    private final Map<Slot, JsonNode> before = new HashMap<>();
    private final Map<Slot, JsonNode> after = new HashMap<>();

    @Test
    void theBusiestLoopSetsItWhileTheHostHasRoom() {
        ran("gateway-0", 30, 10);
        ran("ledger-0", 45, 10);

        assertThat(Headroom.between(before, after))
                .contains("Headroom: 2.0 times this load, by CPU. The tightest: the loop of ledger-0, 45% busy.");
    }

    @Test
    void aBusyHostSetsItThoughEveryLoopHasRoom() {
        ran("store-1", 10, 50);

        assertThat(Headroom.between(before, after).orElseThrow()).contains("1.5 times", "the CPUs of store-1");
        ran("store-1", 10, 95);
        assertThat(Headroom.between(before, after).orElseThrow()).contains("none", "95% busy");
    }

    @Test
    void anIdleClusterGetsNoFigure() {
        ran("store-1", 0, 0);

        assertThat(Headroom.between(before, after)).contains("Headroom: over 10 times this load, by CPU.");
    }

    @Test
    void nodesThatRestartedOrFellSilentOrHaveNoTimesAreLeftOut() {
        ran("store-0", 90, 90).put("pid", 2);
        ran("store-1", 90, 90).remove("cpu");
        ran("store-2", 90, 90);
        after.keySet().removeIf(slot -> slot.name().equals("store-2"));

        assertThat(Headroom.between(before, after)).isEmpty();
    }

    private ObjectNode ran(String name, int loopPercent, int hostPercent) {
        Slot slot = FirstLayout.slots(Topology.load("tiny")).stream()
                .filter(node -> node.name().equals(name))
                .findAny()
                .orElseThrow();
        ObjectNode later = facts(100, loopPercent, 100 - hostPercent);
        before.put(slot, facts(0, 0, 0));
        after.put(slot, later);
        return later;
    }

    private static ObjectNode facts(long at, long loop, long idle) {
        ObjectNode facts = JsonNodeFactory.instance.objectNode().put("pid", 1);
        facts.putObject("cpu")
                .put("at_ns", 7000 + at)
                .put("loop_ns", 500 + loop)
                .put("idle_ns", 30 + idle);
        return facts;
    }
}
