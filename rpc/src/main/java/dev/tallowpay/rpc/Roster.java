package dev.tallowpay.rpc;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Every slot of a cluster. Store nodes 3g, 3g+1 and 3g+2 are the replicas of shard g. */
public final class Roster {
    public static final int REPLICAS = 3;
    private static final int MAX_LANES = 10;

    private final Map<Tier, List<Peer>> tiers = new EnumMap<>(Tier.class);

    public Roster(List<Peer> peers) {
        for (Tier tier : Tier.values()) {
            tiers.put(
                    tier,
                    peers.stream()
                            .filter(peer -> peer.tier() == tier)
                            .sorted(Comparator.comparingInt(Peer::index))
                            .toList());
        }
    }

    /** The slots of a tier, by index. */
    public List<Peer> tier(Tier tier) {
        return tiers.getOrDefault(tier, List.of());
    }

    public int shards() {
        return tier(Tier.STORE).size() / REPLICAS;
    }

    /** The most lanes that share the shards equally. Shard s runs down lane s modulo this. */
    public int lanes() {
        return IntStream.rangeClosed(1, MAX_LANES)
                .filter(lanes -> shards() % lanes == 0)
                .max()
                .orElse(1);
    }

    public List<Peer> replicas(int shard) {
        return tier(Tier.STORE).subList(shard * REPLICAS, (shard + 1) * REPLICAS);
    }
}
