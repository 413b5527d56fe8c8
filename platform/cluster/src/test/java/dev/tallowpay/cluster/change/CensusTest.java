package dev.tallowpay.cluster.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.rpc.Tier;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CensusTest {
    @Test
    void aNodeIsNotReadyUnderANewNameOfItsAddressWhileItsOldProcessAnswers() {
        Posting.Ports ports = new Posting.Ports(1, 2, 0);
        Posting old = new Posting(Tier.LEDGER, 0, Posting.Stage.LISTED, "a", "192.0.2.1", ports, 0, false);
        Posting renamed = new Posting(Tier.LEDGER, 0, Posting.Stage.PLANNED, "a", "a.test", ports, 0, false);
        JsonNode answer =
                JsonNodeFactory.instance.objectNode().put("state", "ready").put("address", old.address());
        Census census = new Census(Map.of(old, answer, renamed, answer));

        assertThat(census.ready(old)).isTrue();
        assertThat(census.ready(renamed)).isFalse();
    }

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
