package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.stream.IntStream;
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

    private static Roster stores(int shards, int machines) {
        return new Roster(IntStream.range(0, shards * Roster.REPLICAS)
                .mapToObj(index -> new Peer(
                        Tier.STORE,
                        index,
                        new InetSocketAddress(InetAddress.ofLiteral("192.0.2." + (1 + index % machines)), 1)))
                .toList());
    }
}
