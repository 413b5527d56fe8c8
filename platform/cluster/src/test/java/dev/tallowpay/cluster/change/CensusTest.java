package dev.tallowpay.cluster.change;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.rpc.Tier;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CensusTest {
    @Test
    void aGroupThatHasLostHistoryIsNamedAndOthersMayStillMoveSlots() {
        Posting replica =
                new Posting(Tier.STORE, 4, Posting.Stage.LISTED, "a", "a.test", new Posting.Ports(1, 2, 0), 0, false);
        Census census =
                new Census(Map.of(replica, JsonNodeFactory.instance.objectNode().put("history_lost", "it lacks some")));

        assertThatThrownBy(() -> census.requireHistory(_ -> true))
                .hasMessageContainingAll("group 1 has lost history", "it lacks some", "accept-loss");
        assertThatCode(() -> census.requireHistory(group -> group == 0)).doesNotThrowAnyException();
    }
}
