package dev.tallowpay.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Policy.Stall;
import dev.tallowpay.rpc.Tier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TroubleLogTest {
    private static final long SECOND = 1_000_000_000L;

    private final Map<String, Double> failures = new HashMap<>(Map.of("payment>ledger:stalled", 5.0));
    private final List<String> lines = new ArrayList<>();
    private final TroubleLog log = new TroubleLog(() -> Map.copyOf(failures), (_, line) -> lines.add(line));

    @Test
    void aStallOfManyShardsHasTwoLinesAndCountsOnlyItsOwnFailures() {
        log.look(0, stalls(10), Map.of());
        failures.putAll(Map.of("payment>ledger:stalled", 905.0, "cart>store:expired", 3.0));
        log.look(SECOND, stalls(1), Map.of());
        log.look(4 * SECOND, List.of(), Map.of());
        log.look(5 * SECOND, List.of(), Map.of());

        assertThat(lines)
                .containsExactly(
                        "a stall of payment calls to the ledger tier has begun: none is answered for shards [0, 1, 2, 3, 4, 5, 6, 7] and 2 more",
                        "the stall of payment calls to the ledger tier has ended after 4.0 s; unanswered meanwhile: {payment>ledger:stalled=900}");
    }

    @Test
    void aCeilingIsLoggedWithItsFirstReason() {
        log.look(0, List.of(), Map.of(Flow.CART, "one reason"));
        log.look(SECOND, List.of(), Map.of(Flow.CART, "another"));
        log.look(13 * SECOND, List.of(), Map.of());

        assertThat(lines)
                .containsExactly(
                        "a ceiling on cart requests has begun: one reason",
                        "the ceiling on cart requests has ended after 13.0 s; unanswered meanwhile: none");
    }

    private static List<Stall> stalls(int shards) {
        return IntStream.range(0, shards)
                .mapToObj(shard -> new Stall(Tier.LEDGER, Flow.PAYMENT, shard))
                .toList();
    }
}
