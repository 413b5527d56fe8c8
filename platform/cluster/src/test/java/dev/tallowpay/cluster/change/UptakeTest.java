package dev.tallowpay.cluster.change;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UptakeTest {
    @Test
    void nodesOnAnOlderMapOrWithoutAWayToALiveHostAreWaitedFor() throws IOException {
        Map<Posting, JsonNode> answers = new LinkedHashMap<>();
        for (String status : List.of(
                "{'map': 5}",
                "{'map': 4}",
                "",
                "{'map': 6, 'unresolved': ['new.test']}",
                "{'map': 5, 'unresolved': ['lost.test']}")) {
            Posting node = new Posting(
                    Tier.PRICING,
                    answers.size(),
                    Posting.Stage.LISTED,
                    "a",
                    status.isEmpty() ? "lost.test" : "new.test",
                    new Posting.Ports(1, 2, 0),
                    0,
                    false);
            answers.put(node, new ObjectMapper().readTree(status.replace('\'', '"')));
        }
        Census census = new Census(answers);
        Uptake uptake = Uptake.of(5, census, List.copyOf(answers.keySet()));

        assertThat(uptake.laggards(census, List.copyOf(answers.keySet())))
                .map(node -> uptake.describe(census, node))
                .containsExactly("pricing-1 on a (still on map 4)", "pricing-3 on a (cannot resolve new.test)");
    }
}
