package dev.tallowpay.rpc;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a store group's callers witnesses of its history, for as long as they run. A replica sends its {@link Landmark}
 * ahead of its answers. A caller keeps the latest of each group, and hands it back with every ping, so also before its
 * first call on a new connection. Use on the loop.
 */
public final class Recollections {
    private final Map<Integer, Landmark> keptByGroup = new HashMap<>();
    private final Map<Long, Landmark> handedBackByCluster = new HashMap<>();
    private Supplier<@Nullable Landmark> reached = () -> null;
    private Runnable listener = () -> {};

    /** For a replica. The supplier is asked before each answer. */
    public void announce(Supplier<@Nullable Landmark> latest) {
        reached = latest;
    }

    /** For a replica. The listener runs after each landmark that is handed back, ahead of that caller's next call. */
    public void onHandedBack(Runnable next) {
        listener = next;
    }

    /** For a replica: the latest that any caller has handed back. */
    public Optional<Landmark> handedBack(long cluster) {
        return Optional.ofNullable(handedBackByCluster.get(cluster));
    }

    @Nullable
    Landmark reached() {
        return reached.get();
    }

    /** For a replica: a caller remembers this. */
    public void takeBack(Landmark landmark) {
        handedBackByCluster.merge(landmark.cluster(), landmark, Landmark::or);
        listener.run();
    }

    public void keep(Peer replica, Landmark landmark) {
        keptByGroup.merge(groupOf(replica), landmark, Landmark::or);
    }

    public @Nullable Landmark keptFor(Peer peer) {
        return peer.tier() == Tier.STORE ? keptByGroup.get(groupOf(peer)) : null;
    }

    private static int groupOf(Peer replica) {
        return replica.index() / Roster.REPLICAS;
    }
}
