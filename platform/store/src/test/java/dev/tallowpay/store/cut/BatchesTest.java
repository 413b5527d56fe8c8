package dev.tallowpay.store.cut;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchesTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 7, 1_000})
    void eachMemberComesOnceInABatchOfBoundedSize(int most) {
        List<Integer> members = new Random(most).ints(200, -50, 50).boxed().toList();
        var batches = new Batches<Integer>(Comparator.naturalOrder(), most);
        List<Integer> taken = new ArrayList<>();

        Set<Integer> batch;
        do {
            members.forEach(batches::offer);
            batch = batches.take();
            assertThat(batch).hasSizeLessThanOrEqualTo(most);
            taken.addAll(batch);
        } while (!batch.isEmpty());

        assertThat(taken).containsExactlyInAnyOrderElementsOf(Set.copyOf(members));
    }
}
