package dev.tallowpay.store.replica;

import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.raft.wire.Sought;
import dev.tallowpay.rpc.Callers;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Tier;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Whether a tier that looks for a leader at the other replicas cannot reach this one. Silence alone does not show it: the
 * tier may be idle or stalled. Once found, it holds until that tier is heard from. Use on the loop.
 */
final class Reachability {
    /** Half a second. */
    private static final int ROUND_TICKS = 10;

    /** Time for a caller to dial a replica that has just started. */
    private static final int ROUNDS = 4;

    private final Node node;
    private final Peers peers;
    private final Set<String> soughtThisRound = new HashSet<>();
    private final Map<Tier, Integer> roundsMissed = new EnumMap<>(Tier.class);
    private long ticks;
    private boolean cutOff;

    Reachability(Node node, Peers peers) {
        this.node = node;
        this.peers = peers;
    }

    boolean cutOff() {
        return cutOff;
    }

    void hear(Sought sought) {
        soughtThisRound.addAll(sought.getTiersList());
    }

    void tick() {
        if (++ticks % ROUND_TICKS != 0) {
            return;
        }
        Callers callers = node.callers();
        for (Tier tier : Tier.values()) {
            if (callers.heard().contains(tier)) {
                roundsMissed.remove(tier);
            } else if (soughtThisRound.contains(tier.label())) {
                roundsMissed.merge(tier, 1, Integer::sum);
            }
        }
        soughtThisRound.clear();
        cutOff = roundsMissed.values().stream().anyMatch(rounds -> rounds >= ROUNDS);
        List<String> seeking = callers.seeking().stream()
                .filter(tier -> tier != Tier.STORE)
                .map(Tier::label)
                .toList();
        if (!seeking.isEmpty()) {
            peers.sendToAll(Message.newBuilder()
                    .setSought(Sought.newBuilder().addAllTiers(seeking))
                    .build());
        }
    }
}
