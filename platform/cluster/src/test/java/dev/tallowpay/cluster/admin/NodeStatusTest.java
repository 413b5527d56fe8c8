package dev.tallowpay.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.topology.Topology;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeStatusTest {
    @Test
    void aLeaderNeedsToHaveComparedOnlyWithTheGroupsNamed(@TempDir Path dir) {
        ObjectNode facts = JsonNodeFactory.instance.objectNode().put("term", 5).put("compared_term", 0);
        facts.putArray("compared_terms").add(5).add(5).add(0);
        NodeStatus leader = new NodeStatus(
                Setup.init(dir, Topology.load("tiny")).slot("store-0"),
                OptionalLong.empty(),
                NodeStatus.State.READY,
                facts);

        assertThat(leader.hasCompared(List.of(0, 1))).isTrue();
        assertThat(leader.hasCompared(List.of(0, 1, 2))).isFalse();
    }
}
