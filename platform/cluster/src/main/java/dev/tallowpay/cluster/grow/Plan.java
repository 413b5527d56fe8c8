package dev.tallowpay.cluster.grow;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import java.util.Optional;
import java.util.stream.IntStream;

/** Chooses the moves that give every shard the same number of slots. Each slot moves at most once in a growth. */
final class Plan {
    record Step(int source, int target, Slots slots) {}

    private Plan() {}

    /** It depends on the placement alone, so a growth that was interrupted goes on as it would have. */
    static Optional<Step> next(Placement placement, int shards) {
        int[] surplus = IntStream.range(0, shards)
                .map(shard -> placement.surplus(shard, shards))
                .toArray();
        for (int source = 0; source < shards; source++) {
            for (int target = source + 1; target < shards && surplus[source] > 0; target++) {
                if (surplus[target] < 0) {
                    Slots held = placement.slotsOf(source);
                    int moved = Math.min(surplus[source], -surplus[target]);
                    return Optional.of(new Step(source, target, held.minus(held.lowest(held.size() - moved))));
                }
            }
        }
        return Optional.empty();
    }
}
