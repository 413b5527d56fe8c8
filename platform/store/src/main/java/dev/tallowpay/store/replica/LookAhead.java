package dev.tallowpay.store.replica;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.Fetchers;
import dev.tallowpay.store.cold.Lane;
import dev.tallowpay.store.state.Entries;
import dev.tallowpay.store.state.StateMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Fetches what committed entries will read, all at once, where no leader's intake has done so. A follower that read one
 * block after another would fall ever further behind a leader that reads many at a time. It takes a second parse of each
 * command, so it is done only after the disk has been in the way. Use on the applying thread.
 */
final class LookAhead {
    private static final long TOLERATED_WAIT_NANOS = Duration.ofMillis(10).toNanos();
    private static final long LASTS_NANOS = Duration.ofSeconds(10).toNanos();

    private final StateMachine state;
    private final Clock clock;
    private final Fetchers fetchers;
    private long waitedNanos;
    private long endsAt;

    LookAhead(StateMachine state, Clock clock) {
        this.state = state;
        this.clock = clock;
        fetchers = new Fetchers(Lane.LOG, clock);
        endsAt = clock.nanos();
    }

    /** Blocks, since the entries must be applied in order in any case. */
    void before(List<Applier.Committed> entries) {
        long waited = state.diskWaitNanos();
        if (waited - waitedNanos >= TOLERATED_WAIT_NANOS) {
            endsAt = clock.nanos() + LASTS_NANOS;
        }
        waitedNanos = waited;
        if (endsAt - clock.nanos() <= 0) {
            return;
        }
        List<Fetch> fetches = new ArrayList<>();
        for (Applier.Committed committed : entries) {
            if (committed.requests().isEmpty()) {
                for (byte[] command :
                        Entries.commandsInTime(Fence.open(committed.entry().getPayload()))) {
                    fetches.addAll(state.fetchesFor(command));
                }
            }
        }
        if (!fetches.isEmpty()) {
            fetchers.run(fetches).join();
        }
    }
}
