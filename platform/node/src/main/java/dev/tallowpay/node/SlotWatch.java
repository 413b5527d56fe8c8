package dev.tallowpay.node;

import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.StoreResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Tells a gateway of slots that have moved. It queues calls by shard, and a move goes on whether or not a command is there
 * to write it into the map. So until a growth has ended, the groups that are still to get slots are asked in turn.
 */
record SlotWatch(Supplier<Roster> rosters, PeerConsoles consoles, Consumer<Placement> onNews) {
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    void start() {
        Thread.ofPlatform().name("slots").daemon().start(() -> {
            for (int turn = 0; ; turn++) {
                look(turn);
                LockSupport.parkNanos(PERIOD.toNanos());
            }
        });
    }

    private void look(int turn) {
        Roster roster = rosters.get();
        if (roster.shards() == roster.slots().foundingShards()) {
            return;
        }
        Placement known = Placement.of(roster.slots());
        List<Integer> takers = IntStream.range(roster.slots().foundingShards(), roster.shards())
                .filter(group -> known.surplus(group, roster.shards()) < 0)
                .boxed()
                .toList();
        if (!takers.isEmpty()) {
            roster.replicas(takers.get(turn % takers.size())).stream()
                    .map(this::ask)
                    .flatMap(Optional::stream)
                    .findFirst()
                    .map(known::merge)
                    .filter(merged -> !merged.equals(known))
                    .ifPresent(onNews);
        }
    }

    /** An empty move only asks, and only a leader answers. */
    private Optional<Placement> ask(Peer replica) {
        try {
            return Optional.of(Placement.parse(StoreResponse.parseFrom(consoles.ask(replica, PATIENCE, "give", ""))
                    .getGiving()
                    .getPlacement()));
        } catch (IOException notLeading) {
            return Optional.empty();
        }
    }
}
