package dev.tallowpay.store.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 10, 40})
    void numberedOwnersSpreadEvenly(int shards) {
        Placement placement = new Placement(shards);
        int[] owners = new int[shards];
        for (int i = 0; i < 20_000 * shards; i++) {
            owners[placement.shardOf("shopper:s" + i)]++;
        }
        assertThat(Arrays.stream(owners)).allSatisfy(count -> assertThat(count).isBetween(19_400, 20_600));
    }

    @Test
    void oneSlotMayLieApartFromAllItsNeighbours() {
        for (int moved = 0; moved < 200; moved++) {
            Placement one = new Placement(1).with(Slots.of(IntStream.of(moved)), 1);

            for (Placement table : List.of(one, Placement.parse(one.toBytes()), new Placement(1).merge(one))) {
                assertThat(IntStream.range(0, Placement.SLOTS).filter(slot -> table.shardOfSlot(slot) != 0))
                        .containsExactly(moved);
            }
        }
    }

    @Test
    void tablesMergeToTheLatestOfEachSlotInAnyOrder() {
        Placement founding = new Placement(2);
        Placement one = founding.with(Slots.of(IntStream.of(0, 7)), 2);
        Placement other = founding.with(Slots.of(IntStream.of(7, 4095)), 3);

        Placement merged = Placement.parse(one.toBytes()).merge(other);

        assertThat(merged).isEqualTo(other.merge(one).merge(founding));
        assertThat(IntStream.of(0, 1, 7, 4094, 4095).map(merged::shardOfSlot)).containsExactly(2, 0, 3, 1, 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"00", "10000000", "0fffffff", "0005000100040001"})
    void bytesThatAreNoTableAreRefused(String hex) {
        assertThatIllegalArgumentException().isThrownBy(() -> Placement.parse(ByteString.fromHex(hex)));
    }
}
