package dev.tallowpay.cluster.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.layout.FirstLayout;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.rpc.Tier;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StandbyRulesTest {
    private static List<Tier> allowed(String name, double memoryGib) {
        Topology topology = Topology.load(name);
        return new Allowance((long) (memoryGib * (1 << 30)))
                .choose(FirstLayout.slots(topology), topology).stream()
                        .map(Slot::tier)
                        .toList();
    }

    @Test
    void aThousandNodesGetAtMostEightForEachTierAndNoneOnAMachineThatTheyFill() {
        for (Tier tier : Tier.values()) {
            assertThat(allowed("thousand", 1024)).filteredOn(tier::equals).hasSize(8);
        }
        assertThat(allowed("thousand", 64)).isEmpty();
    }

    @Test
    void whatMemoryTheNodesLeaveGoesFirstToAGatewayAndAStore() {
        assertThat(allowed("small", 8)).isEmpty();
        assertThat(allowed("small", 14.3)).containsExactly(Tier.GATEWAY, Tier.STORE);
        assertThat(allowed("small", 32)).hasSize(15);
    }

    @ParameterizedTest
    @CsvSource({
        "small, 32, 19000, false",
        "small, 32, 21000, true",
        "tallowpay, 32, 70000, false",
        "tallowpay, 32, 81000, true"
    })
    void aMachineIsBusyIfANodeOrACoreIs(String name, int cores, double perS, boolean busy) {
        Topology topology = Topology.load(name);
        List<Tier> nodes = FirstLayout.slots(topology).stream().map(Slot::tier).toList();

        assertThat(Demand.isBusy(nodes, tier -> perS / topology.tier(tier).nodes(), cores))
                .isEqualTo(busy);
    }

    @Test
    void onlyTheNodesOwnCpusCountAsIdle() {
        String status = "Name:\tjava\nCpus_allowed:\t00000001,00000002\nCpus_allowed_list:\t1,32\n";
        String stat = "cpu  9 9 9 %1$s 0 0\ncpu0 1 1 1 %1$s 0 0\ncpu1 7 7 7 %2$s 0 0\ncpu32 1 1 1 %2$s %2$s 0\n";
        IdleTime before = IdleTime.parse(0, status, stat.formatted(0, 0));

        assertThat(IdleTime.parse(2_000_000_000, status, stat.formatted(200, 100))
                        .coresSince(before))
                .isEqualTo(1.5);
    }

    @Test
    void allKindsOfArrivalAreAddedUp() {
        assertThat(LoadMeter.arrivals("""
                # TYPE tallowpay_edge_attempts_total counter
                tallowpay_edge_attempts_total{kind="first"} 1.5E7
                tallowpay_edge_attempts_total{kind="retry"} 2.0
                tallowpay_edge_queued_total 5.0
                """)).isEqualTo(15_000_002);
    }
}
