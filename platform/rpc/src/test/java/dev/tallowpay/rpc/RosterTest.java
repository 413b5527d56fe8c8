package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RosterTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 6, 9, 12, 18, 27})
    void withAShardForEachMachineEachLeadsOne(int machines) {
        Roster roster = stores(machines, machines);

        assertThat(IntStream.range(0, machines)
                        .mapToObj(shard -> roster.replicas(shard).get(roster.preferredLeader(shard)))
                        .map(Peer::machine))
                .doesNotHaveDuplicates();
    }

    @Test
    void onOneMachineTheZonesLeadInTurn() {
        assertThat(IntStream.range(0, 5).map(stores(5, 1)::preferredLeader)).containsExactly(0, 1, 2, 0, 1);
    }

    @Test
    void whereSubsetsAreMachinesEachSettlesForOneShard() {
        Roster roster = new Roster(Stream.of(Tier.values())
                .flatMap(tier -> dealt(tier, tier == Tier.STORE ? 30 : 60, 12))
                .toList());

        assertThat(IntStream.range(0, roster.shards())
                        .mapToObj(shard -> roster.tier(Tier.LEDGER).get(roster.homeLedger(shard)))
                        .map(Peer::machine))
                .doesNotHaveDuplicates();
    }

    private static Roster stores(int shards, int machines) {
        return new Roster(dealt(Tier.STORE, shards * Roster.REPLICAS, machines).toList());
    }

    private static Stream<Peer> dealt(Tier tier, int nodes, int machines) {
        return IntStream.range(0, nodes)
                .mapToObj(index -> new Peer(
                        tier,
                        index,
                        new InetSocketAddress(InetAddress.ofLiteral("192.0.2." + (1 + index % machines)), 1)));
    }
}
