package dev.tallowpay.store.replica;

import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.raft.wire.Sought;
import dev.tallowpay.rpc.Callers;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Tier;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Whether nodes that look for a leader at the other replicas cannot reach this one. Silence alone does not show it: they
 * may be idle or stalled. Use on the loop.
 */
final class Reachability {
    /** Half a second. */
    private static final int ROUND_TICKS = 10;

    /** Time for a caller to dial a replica that has just started. */
    private static final int ROUNDS = 4;

    /** Five minutes. A node that has found another leader looks no more, and neither does one that has died. */
    private static final int REMEMBERED_TICKS = 6_000;

    private record Missed(int rounds, long lastTick) {}

    private final Node node;
    private final Peers peers;
    private final Set<String> soughtThisRound = new HashSet<>();
    private final Map<Tier, Integer> tiersMissed = new EnumMap<>(Tier.class);
    private final Map<String, Missed> nodesMissed = new HashMap<>();
    private long ticks;
    private boolean cutOffFromATier;
    private boolean cutOffFromANode;

    Reachability(Node node, Peers peers) {
        this.node = node;
        this.peers = peers;
    }

    /** Once found, it holds until that tier is heard from. */
    boolean cutOffFromATier() {
        return cutOffFromATier;
    }

    boolean cutOffFromANode() {
        return cutOffFromANode;
    }

    void hear(Sought sought) {
        soughtThisRound.addAll(sought.getNodesList());
    }

    void tick() {
        if (++ticks % ROUND_TICKS != 0) {
            return;
        }
        Callers callers = node.callers();
        countMisses(callers.heard());
        List<String> seeking = callers.seeking().stream()
                .filter(caller -> caller.tier() != Tier.STORE)
                .map(Peer::name)
                .toList();
        if (!seeking.isEmpty()) {
            peers.sendToAll(Message.newBuilder()
                    .setSought(Sought.newBuilder().addAllNodes(seeking))
                    .build());
        }
    }

    private void countMisses(Set<Peer> heard) {
        for (Tier tier : Tier.values()) {
            if (soughtThisRound.stream().anyMatch(name -> name.startsWith(tier.label()))) {
                tiersMissed.merge(tier, 1, Integer::sum);
            }
        }
        for (String name : soughtThisRound) {
            nodesMissed.merge(name, new Missed(1, ticks), (before, _) -> new Missed(before.rounds() + 1, ticks));
        }
        soughtThisRound.clear();
        for (Peer caller : heard) {
            tiersMissed.remove(caller.tier());
            nodesMissed.remove(caller.name());
        }
        nodesMissed.values().removeIf(missed -> ticks - missed.lastTick() > REMEMBERED_TICKS);
        cutOffFromATier = tiersMissed.values().stream().anyMatch(rounds -> rounds >= ROUNDS);
        cutOffFromANode = nodesMissed.values().stream().anyMatch(missed -> missed.rounds() >= ROUNDS);
    }
}
