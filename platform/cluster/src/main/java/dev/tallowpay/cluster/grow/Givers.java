package dev.tallowpay.cluster.grow;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.ClusterException;
import dev.tallowpay.cluster.Consoles;
import dev.tallowpay.cluster.cut.Groups;
import dev.tallowpay.rpc.ConsoleClient;
import dev.tallowpay.store.api.Giving;
import dev.tallowpay.store.api.Move;
import dev.tallowpay.store.api.StoreResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.locks.LockSupport;

/** Puts a move, or just the question of how it stands, to whichever replica leads a group. */
final class Givers {
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration LEADERLESS = Duration.ofSeconds(60);
    private static final Duration REST = Duration.ofMillis(250);

    private final Cluster cluster;
    private final Consoles consoles;
    private Groups groups;

    Givers(Cluster cluster) {
        this.cluster = cluster;
        consoles = new Consoles(cluster);
        groups = new Groups(cluster);
    }

    Giving inquire(int group) {
        return give(group, Move.getDefaultInstance());
    }

    /** It is safe to repeat, so it outlasts elections and restarts. */
    Giving give(int group, Move move) {
        for (long giveUpAt = System.nanoTime() + LEADERLESS.toNanos(); ; groups = new Groups(cluster)) {
            try (ConsoleClient console = consoles.connect(groups.leader(group), PATIENCE)) {
                return StoreResponse.parseFrom(
                                console.ask("give", HexFormat.of().formatHex(move.toByteArray())))
                        .getGiving();
            } catch (IOException e) {
                if (System.nanoTime() - giveUpAt > 0) {
                    throw new ClusterException(
                            "store group %s does not answer; run 'apply' again once it is up".formatted(group), e);
                }
                LockSupport.parkNanos(REST.toNanos());
            }
        }
    }
}
