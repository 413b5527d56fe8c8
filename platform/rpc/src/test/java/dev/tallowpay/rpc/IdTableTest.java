package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IdTableTest {
    /** A late reply, to a call that timed out, must never be taken for the reply to the call now in its slot. */
    @Test
    void anIdFindsItsOwnValueOnceAndNeverAnother() {
        Random random = new Random(1);
        IdTable<Integer> table = new IdTable<>();
        Map<Integer, Integer> model = new HashMap<>();
        List<Integer> given = new ArrayList<>();
        for (int step = 0; step < 50_000; step++) {
            int id = table.add(step);
            assertThat(given.isEmpty() || id > given.getLast()).isTrue();
            given.add(id);
            model.put(id, step);
            for (int reach : new int[] {2, 4, 8, 16, 64, given.size()}) {
                int old = given.get(given.size() - 1 - random.nextInt(Math.min(reach, given.size())));
                assertThat(table.remove(old)).isEqualTo(model.remove(old));
            }
            assertThat(table.size()).isEqualTo(model.size());
        }
        assertThat(model).as("so the table has grown several times").hasSizeGreaterThan(64);
        assertThat(table.removeIf(_ -> true)).containsExactlyInAnyOrderElementsOf(model.values());
        assertThat(table.isEmpty()).isTrue();
    }
}
