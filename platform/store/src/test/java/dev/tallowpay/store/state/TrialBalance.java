package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;

/** The books of a {@link MoveSimulation}, as {@code books} keeps them. */
final class TrialBalance {
    private TrialBalance() {}

    /** The payers' and payees' balances and the credits in transit; empty if the checkpoints do not fit together. */
    static OptionalLong of(List<Path> checkpoints, List<SimulatedGroup> groups) throws IOException {
        List<SavedState> states = new ArrayList<>();
        try {
            for (Path checkpoint : checkpoints) {
                states.add(groups.get(states.size()).open(checkpoint));
            }
            LongAdder sum = new LongAdder();
            for (int shard = 0; shard < states.size(); shard++) {
                if (!add(states, shard, sum)) {
                    return OptionalLong.empty();
                }
            }
            return OptionalLong.of(sum.sum());
        } finally {
            states.forEach(SavedState::close);
        }
    }

    private static boolean add(List<SavedState> states, int shard, LongAdder sum) {
        SavedState state = states.get(shard);
        List<ByteString> recollections =
                states.stream().map(other -> other.recollectionOf(shard)).toList();
        for (int other = 0; other < states.size(); other++) {
            if (other != shard) {
                if (!state.holds(other, recollections.get(other))) {
                    return false;
                }
                state.creditsInTransit(other, recollections.get(other), sum::add);
            }
        }
        state.feesOwed(recollections, sum::add);
        state.balances(recollections, (owner, account) -> sum.add(Build.gainOf(owner, account)));
        return true;
    }
}
