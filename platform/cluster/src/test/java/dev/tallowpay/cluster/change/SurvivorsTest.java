package dev.tallowpay.cluster.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.rpc.Tier;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SurvivorsTest {
    private static final List<String> FOUNDERS = List.of("store-0@0", "store-1@0", "store-2@0");

    private final Map<Posting, JsonNode> answers = new LinkedHashMap<>();
    private final Census census = new Census(answers);

    @Test
    void aSeatIsNotGivenUpWhileAnotherMemberIsSilent() {
        running(0, 0, 0, FOUNDERS);
        Posting lost = silent(1, 0);
        silent(2, 0);
        assertThat(new Survivors(census, lost).obstacle().orElseThrow()).contains("store-2");

        running(2, 0, 0, FOUNDERS);
        assertThat(new Survivors(census, lost).obstacle()).isEmpty();
    }

    @Test
    void aReplicaThatWasVotedOutIsNotWaitedFor() {
        running(0, 0, 7, List.of("store-0@0", "store-1@0"));
        Posting lost = silent(1, 0);
        silent(2, 0);
        assertThat(new Survivors(census, lost).obstacle()).isEmpty();
    }

    @Test
    void aSecondSeatIsNotGivenUpBeforeTheGroupHasLetTheFirstGo() {
        running(0, 0, 0, FOUNDERS);
        silent(1, 2);
        Posting second = silent(2, 0);
        assertThat(new Survivors(census, second).obstacle().orElseThrow()).contains("store-1");

        running(1, 2, 0, FOUNDERS);
        assertThatThrownBy(new Survivors(census, second)::obstacle).hasMessageContaining("'replace store-1' first");

        running(0, 0, 9, List.of("store-0@0", "store-1@2", "store-2@0"));
        assertThat(new Survivors(census, second).obstacle()).isEmpty();
    }

    @Test
    void twoSeatsWhoseMembersAreForgottenDoNotReferToEachOther() {
        running(0, 0, 0, FOUNDERS);
        Posting first = running(1, 2, 0, FOUNDERS);
        Posting second = running(2, 3, 0, FOUNDERS);

        for (Posting seat : List.of(first, second)) {
            assertThatThrownBy(new Survivors(census, seat)::obstacle)
                    .hasMessageContaining("restore a backup")
                    .hasMessageNotContaining("finish that");
        }
    }

    @Test
    void aReplacementThatEndedEarlyIsNamedAndGoesOn() {
        running(0, 0, 0, FOUNDERS);
        Posting heir = running(1, 2, 0, FOUNDERS);
        running(2, 0, 0, FOUNDERS, "store-1@0");

        assertThat(census.soleObstacles()).containsExactly("store-1");
        assertThat(new Survivors(census, heir).obstacle()).isEmpty();
        assertThat(new Survivors(census, heir).needOnlyTheWord()).isTrue();
    }

    @Test
    void twoMembersOfOneSeatAreNotBothForgotten() {
        running(0, 0, 5, List.of("store-0@0", "store-1@0", "store-1@2"));
        Posting lost = silent(1, 0);
        answers.put(posting(1, 2).withStage(Posting.Stage.INCOMING), MissingNode.getInstance());
        silent(2, 0);

        assertThatThrownBy(new Survivors(census, lost)::obstacle).hasMessageContaining("in the middle of a move");
    }

    @Test
    void aMemberWhoseDiskIsYoungerThanItIsRememberedIsASecondLoss() {
        Posting lost = silent(0, 0);
        Posting old = running(1, 0, 0, FOUNDERS);
        Posting witness = running(2, 0, 0, FOUNDERS);
        facts(old).put("role", "rejoining").withObject("/holders").put("age", 7);
        facts(witness).withObject("/holders/ages").put("store-1@0", 7);
        assertThat(census.secondLoss(lost)).isEmpty();

        facts(witness).withObject("/holders/ages").put("store-1@0", 8);
        assertThat(census.secondLoss(lost).orElseThrow()).startsWith("store-1 has an older disk");
        assertThat(census.secondLoss(old)).isEmpty();

        facts(old).put("role", "follower");
        assertThat(census.secondLoss(lost)).isEmpty();
    }

    @Test
    void soAreSurvivorsThatAllLackAWriteWhichWasApplied() {
        Posting lost = silent(0, 0);
        facts(running(1, 0, 0, FOUNDERS)).put("below_watermark", true);
        Posting other = running(2, 0, 0, FOUNDERS);
        assertThat(census.secondLoss(lost)).isEmpty();

        facts(other).put("below_watermark", true);
        assertThat(census.secondLoss(lost).orElseThrow()).contains("may be on store-0 alone");
    }

    private ObjectNode facts(Posting replica) {
        return (ObjectNode) census.facts(replica);
    }

    private Posting silent(int index, int generation) {
        answers.put(posting(index, generation), MissingNode.getInstance());
        return posting(index, generation);
    }

    /** @param since the index of the entry that made these the members */
    private Posting running(int index, int generation, int since, List<String> members, String... awaited) {
        ObjectNode facts = JsonNodeFactory.instance.objectNode().put("generation", generation);
        ObjectNode holders = facts.putObject("holders").put("term", 1).put("index", since);
        members.forEach(holders.putArray("members")::add);
        List.of(awaited).forEach(holders.putArray("awaited")::add);
        answers.put(posting(index, generation), facts);
        return posting(index, generation);
    }

    private static Posting posting(int index, int generation) {
        return new Posting(
                Tier.STORE,
                index,
                Posting.Stage.LISTED,
                "a",
                "192.0.2.1",
                new Posting.Ports(1, 2, 0),
                generation,
                false);
    }
}
