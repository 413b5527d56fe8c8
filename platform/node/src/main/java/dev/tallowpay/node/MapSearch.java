package dev.tallowpay.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.node.map.MapFollower;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.RpcNode;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Gets the map for a gateway that hears from no pricing node. Maps spread over open links, and no other tier dials a
 * gateway, so it would never learn that they have all moved. It asks the ledgers and the store's replicas in turn.
 */
record MapSearch(RpcNode rpc, MapFollower map, PeerConsoles consoles) {
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    void start() {
        Thread.ofPlatform().name("map-search").daemon().start(() -> {
            for (int turn = rpc.self().index(); ; turn++) {
                LockSupport.parkNanos(PERIOD.toNanos());
                if (!CompletableFuture.supplyAsync(() -> rpc.maps().hearsFrom(Tier.PRICING), rpc.loop())
                        .join()) {
                    ask(turn);
                }
            }
        });
    }

    private void ask(int turn) {
        List<Peer> tier = rpc.roster().tier(turn % 2 == 0 ? Tier.STORE : Tier.LEDGER);
        Peer peer = tier.get(turn / 2 % tier.size());
        try {
            var _ = map.answer(
                    rpc,
                    new String(consoles.ask(peer, PATIENCE, "map"), UTF_8)
                            .lines()
                            .toList());
        } catch (IOException silent) {
            System.getLogger(MapSearch.class.getName()).log(Level.DEBUG, "{0} gave no map: {1}", peer.name(), silent);
        }
    }
}
