package dev.tallowpay.cluster.remote;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tallowpay.cluster.layout.FirstLayout;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.rpc.Tier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CheckupTest {
    private final List<Slot> slots = FirstLayout.slots(Topology.load("tiny").withNodes(Map.of(Tier.STORE, 6)));
    private final Map<Slot, ObjectNode> answers = new HashMap<>();

    private final Map<Integer, Long> committed = new HashMap<>(Map.of(0, 10L, 1, 10L));

    @BeforeEach
    void allAreReadyAndTheFirstOfEachGroupLeads() {
        slots.forEach(
                slot -> answers.put(slot, JsonNodeFactory.instance.objectNode().put("state", "ready")));
        said(0).put("role", "leader");
        said(3).put("role", "leader");
    }

    @Test
    void oneReplicaOfEachGroupMayGoButNotTwoOfOne() {
        assertThat(faults()).isEmpty();
        assertThat(haltedBy(0, 3)).isEmpty();
        assertThat(haltedBy(0, 4, 5)).containsExactly(1);
    }

    @Test
    void aReplicaThatIsRejoiningOrCannotWriteStandsInForNobody() {
        said(1).put("state", "starting");
        said(4).put("disk_failing", true);

        assertThat(haltedBy(1, 4)).isEmpty();
        assertThat(haltedBy(2, 5)).containsExactly(0, 1);
    }

    @Test
    void norDoesOneWithoutAVote() {
        said(0).putArray("voters").add("store-0").add("store-1");

        assertThat(haltedBy(2)).isEmpty();
        assertThat(haltedBy(1)).containsExactly(0);
    }

    @Test
    void aGroupInAnElectionIsGuardedButOneThatHasLostHistoryIsNot() {
        said(0).put("role", "candidate");
        said(3).put("history_lost", "it lacks writes");

        assertThat(haltedBy(0, 1, 2, 3, 4, 5)).containsExactly(0);
        assertThat(faults())
                .containsExactly(
                        "Store group 0 takes no writes: it has no leader.",
                        "Store group 1 takes no writes: it lacks writes.");
    }

    @Test
    void aGroupThatOnlyWaitsForADiskOrALinkIsStillGuarded() {
        committed.clear();
        answers.remove(store(2));
        said(1).put("disk_failing", true);
        answers.remove(store(5));
        said(3).put("role", "candidate").putArray("unheard").add("store-4");

        assertThat(haltedBy(0, 3)).containsExactly(0, 1);
    }

    @Test
    void aLeaderAloneTakesNoWrites() {
        answers.remove(store(1));
        answers.remove(store(2));
        committed.remove(0);

        assertThat(faults()).singleElement().asString().contains("group 0", "most of its replicas");
    }

    @Test
    void aReplicaThatHasNotStoredTheTrialWriteStandsInForNobody() {
        said(0).put("stored", 10);
        said(1).put("stored", 9);
        said(2).put("stored", 11);

        assertThat(haltedBy(1)).isEmpty();
        assertThat(haltedBy(2)).containsExactly(0);
    }

    @Test
    void thoseThatStayMustHearEachOtherBothWays() {
        said(1).putArray("unheard").add("store-2");

        assertThat(haltedBy(0)).containsExactly(0);
        assertThat(haltedBy(1)).isEmpty();
        assertThat(haltedBy(2)).isEmpty();
    }

    @Test
    void oneThatAnotherCommandIsStoppingCountsAsGone() {
        said(1).put("leaving", true);

        assertThat(haltedBy(1)).isEmpty();
        assertThat(haltedBy(2)).containsExactly(0);
        assertThat(faults()).isEmpty();
    }

    @Test
    void aGroupThatCallsItselfSoundMustAlsoCommit() {
        committed.remove(1);

        assertThat(faults()).containsExactly("Store group 1 takes no writes: a trial write did not commit.");
    }

    @Test
    void aGroupThatCommitsMayStillRefuseCallers() {
        said(0).put("disputed", "they differ");
        said(3).put("awaits_recount", "run it again");

        assertThat(faults())
                .containsExactly(
                        "Store group 0 takes no writes: its replicas disagree.",
                        "Store group 1 refuses checkouts: run it again.");
    }

    private List<String> faults() {
        return new Checkup(slots, Map.copyOf(answers), committed).faults(List.of(0, 1));
    }

    private List<Integer> haltedBy(int... stores) {
        return new Checkup(slots, Map.copyOf(answers), committed)
                .groupsHaltedBy(IntStream.of(stores).mapToObj(this::store).toList());
    }

    private ObjectNode said(int store) {
        return Objects.requireNonNull(answers.get(store(store)));
    }

    private Slot store(int index) {
        return slots.stream().filter(slot -> slot.tier() == Tier.STORE).toList().get(index);
    }
}
