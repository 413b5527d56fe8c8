package dev.tallowpay.store.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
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
}
