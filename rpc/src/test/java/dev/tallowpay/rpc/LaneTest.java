package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class LaneTest {
    @Property(seed = "31", tries = 60)
    void loadIsEvenForAnySizes(
            @ForAll @IntRange(min = 1, max = 40) int gateways,
            @ForAll @IntRange(min = 1, max = 120) int pricing,
            @ForAll @IntRange(min = 1, max = 40) int shards) {
        Roster roster = roster(gateways, pricing, shards);
        double[] load = new double[pricing];
        int draws = 4000;
        for (Peer gateway : roster.tier(Tier.GATEWAY)) {
            for (int shard = 0; shard < shards; shard++) {
                Lane lane = Lane.of(roster, gateway, Tier.PRICING, shard);
                for (int draw = 0; draw < draws; draw++) {
                    load[lane.preferred((draw + 0.5) / draws)]++;
                }
            }
        }
        for (double one : load) {
            assertThat(one).isCloseTo((double) gateways * shards * draws / pricing, withinPercentage(4));
        }
    }

    @Property(seed = "32", tries = 200)
    void aDetourGetsRoundAnyRunOfNodesThatIsAMinority(
            @ForAll @IntRange(min = 3, max = 480) int pricing, @ForAll @IntRange(max = 479) int firstLost) {
        Roster roster = roster(1, pricing, 1);
        int[] detours = Lane.of(roster, roster.tier(Tier.GATEWAY).getFirst(), Tier.PRICING, 0)
                .detours();
        assertThat(detours).doesNotHaveDuplicates().hasSizeLessThanOrEqualTo(8);
        assertThat(Arrays.stream(detours)).anyMatch(step -> Math.floorMod(step - firstLost, pricing) >= pricing / 2);
    }

    @Property(seed = "33", tries = 10)
    void aGatewayPrefersAsFewNodesInALargeClusterAsInASmallOne(@ForAll @IntRange(min = 1, max = 4) int scale) {
        Roster roster = roster(40 * scale, 120 * scale, 10 * scale);
        Set<Integer> preferred = new HashSet<>();
        for (int shard = 0; shard < roster.shards(); shard++) {
            Lane lane = Lane.of(roster, roster.tier(Tier.GATEWAY).get(3), Tier.PRICING, shard);
            preferred.addAll(List.of(lane.preferred(0), lane.preferred(0.999)));
        }
        assertThat(preferred).hasSizeLessThanOrEqualTo(20);
    }

    private static Roster roster(int gateways, int pricing, int shards) {
        List<Peer> peers = new ArrayList<>();
        int[] sizes = {gateways, pricing, 1, 3 * shards};
        for (Tier tier : Tier.values()) {
            for (int i = 0; i < sizes[tier.ordinal()]; i++) {
                peers.add(new Peer(tier, i, new InetSocketAddress(InetAddress.getLoopbackAddress(), 1)));
            }
        }
        return new Roster(peers);
    }
}
