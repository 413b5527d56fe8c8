package dev.tallowpay.cluster.grow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanTest {
    @ParameterizedTest
    @CsvSource({"1, 2, 3", "2, 5, 6", "10, 11, 12", "3, 7, 40", "39, 40, 41"})
    void eachGrowthEndsEvenAndMovesOnlyWhatTheNewGroupsNeed(int founded, int first, int second) {
        Placement placement = new Placement(founded);
        int before = founded;
        for (int shards : List.of(first, second)) {
            int moved = 0;
            for (var next = Plan.next(placement, shards); next.isPresent(); next = Plan.next(placement, shards)) {
                Plan.Step step = next.get();
                assertThat(step.target()).isGreaterThan(step.source());
                assertThat(step.slots().minus(placement.slotsOf(step.source())).isEmpty())
                        .isTrue();
                placement = placement.with(step.slots(), step.target());
                moved += step.slots().size();
            }
            List<Integer> sizes = IntStream.range(0, shards)
                    .mapToObj(placement::slotsOf)
                    .map(Slots::size)
                    .toList();
            assertThat(Collections.max(sizes) - Collections.min(sizes)).isLessThanOrEqualTo(1);
            assertThat(moved)
                    .isEqualTo(
                            sizes.stream().skip(before).mapToInt(size -> size).sum());
            before = shards;
        }
    }
}
