package dev.tallowpay.cluster.standby;

import com.sun.management.OperatingSystemMXBean;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.rpc.Tier;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;

/** How many standbys a machine can afford, and which nodes they are for. */
record Allowance(long memoryBytes) {
    private static final int MOST = 32;
    private static final double MEMORY_SHARE = 0.125;
    private static final long BYTES_EACH = 256L << 20;

    private static final long REHEARSAL_BYTES = 1L << 30;

    /** What nodes may grow to comes first: a heap each, and this many for a replica with its caches. */
    private static final double REPLICA_HEAPS = 2.4;

    /** By what a cold start costs. */
    private static final List<Tier> PRECEDENCE = List.of(Tier.GATEWAY, Tier.STORE, Tier.LEDGER, Tier.PRICING);

    /** Or of its container. */
    static Allowance ofThisMachine() {
        return new Allowance(
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
    }

    /** The tiers take turns, so that each is covered for its first losses. */
    List<Slot> choose(List<Slot> nodes, Topology topology) {
        double taken = nodes.stream()
                .mapToDouble(node -> (node.tier() == Tier.STORE ? REPLICA_HEAPS : 1)
                        * topology.tier(node.tier()).heapMib()
                        * (1 << 20))
                .sum();
        double spare = Math.clamp(memoryBytes - taken - REHEARSAL_BYTES, 0, memoryBytes * MEMORY_SHARE);
        return IntStream.range(0, MOST)
                .boxed()
                .flatMap(turn -> PRECEDENCE.stream()
                        .flatMap(tier -> nodes.stream()
                                .filter(node -> node.tier() == tier)
                                .skip(turn)
                                .limit(1)))
                .limit(Math.min(MOST, (long) spare / BYTES_EACH))
                .toList();
    }
}
