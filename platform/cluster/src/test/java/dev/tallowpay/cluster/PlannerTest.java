package dev.tallowpay.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Machine;
import dev.tallowpay.node.map.MapText;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlannerTest {
    private static final String ABC = "a: 10.0.0.1, b: 10.0.0.2, c: 10.0.0.3";

    @TempDir
    Path dir;

    @Test
    void aLargerTierMovesNothingAndASecondPlanChangesNothing() throws IOException {
        ClusterMap first = Planner.first(topology(3, 6, ABC), 20_000);
        ClusterMap planned = plan(first, topology(7, 12, ABC));

        assertThat(planned.inForce()).isEqualTo(first.inForce());
        assertThat(planned.arrivals()).hasSize(3 * 4 + 6);
        assertThat(plan(planned, topology(7, 12, ABC))).isSameAs(planned);
        assertThat(plan(planned, topology(3, 6, ABC)).postings()).isEqualTo(first.postings());
    }

    @Test
    void theNodesOfAHostThatLeavesGoToOneThatComesAndKeepTheirPorts() throws IOException {
        ClusterMap first = Planner.first(topology(3, 6, ABC), 20_000);
        ClusterMap planned = plan(first, topology(3, 6, "a: 10.0.0.1, d: 10.0.0.4, c: 10.0.0.3"));

        assertThat(planned.arrivals())
                .extracting(Posting::name)
                .containsExactly("gateway-1", "pricing-1", "ledger-1", "store-1", "store-4");
        assertThat(planned.arrivals()).allSatisfy(node -> {
            assertThat(node.host()).isEqualTo("d");
            assertThat(node.ports()).isEqualTo(first.inForce(node).orElseThrow().ports());
            assertThat(node.generation()).isEqualTo(node.tier() == Tier.STORE ? 2 : 0);
        });
    }

    @Test
    void aNodeThatMovesWithinOneAddressGetsOtherPorts() throws IOException {
        ClusterMap planned =
                plan(Planner.first(topology(3, 6, ABC), 20_000), topology(3, 6, ABC.replace("a:", "y: 10.0.0.1, z:")));

        assertThat(planned.arrivals()).hasSize(5);
        assertThat(planned.postings().stream().flatMapToInt(PortNumbers::of)).doesNotHaveDuplicates();
    }

    @Test
    void noPlanTakesAwayAGroupThatHasBeenListedMeanwhile() throws IOException {
        Topology small = topology(3, 3, ABC);
        ClusterMap planned = plan(Planner.first(small, 20_000), topology(3, 6, ABC));

        assertThatThrownBy(() -> plan(planned.listing(planned.arrivals()), small))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("groups can only be added");
    }

    @Test
    void theNodesOfAHostThatIsOnlyRenamedKeepTheirProcesses() throws IOException {
        ClusterMap first = Planner.first(topology(3, 6, ABC), 20_000);
        ClusterMap planned = plan(first, topology(3, 6, ABC.replace("a:", "z:")));

        assertThat(planned.postings())
                .zipSatisfy(
                        first.postings(),
                        (now, before) -> assertThat(now.isSameProcessAs(before)).isTrue())
                .extracting(Posting::host)
                .containsOnly("z", "b", "c");
    }

    @Test
    void aSeatThatWasGivenToANewHostIsNotPlannedBack() throws IOException {
        ClusterMap first = Planner.first(topology(1, 3, ABC), 20_000);
        Topology edited = topology(1, 3, ABC.replace("c: 10.0.0.3", "d: 10.0.0.4"));
        Posting lost = first.inForce(Tier.STORE).getLast();
        Machine host = edited.hosts().getLast().asMachine();
        ClusterMap next = first.with(
                Planner.machinesWith(host, first, Set.of(lost), edited),
                Planner.reseat(first, Map.of(lost, host), _ -> 30_000).postings(),
                first.slots());

        Topology unedited = new Layout(next, topology(1, 3, ABC)).intendedTopology();
        assertThat(unedited).isEqualTo(edited);
        assertThat(plan(next, unedited)).isSameAs(next);
    }

    @Test
    void aNewHostTakesItsShareAndNoMore() throws IOException {
        ClusterMap planned = plan(Planner.first(topology(6, 12, ABC), 20_000), topology(6, 12, ABC + ", d: 10.0.0.4"));

        assertThat(planned.arrivals())
                .extracting(Posting::host)
                .containsOnly("d")
                .hasSize(3 + 3);
    }

    @Test
    void anySequenceOfTopologiesKeepsGroupsApartAndPortsDistinct() throws IOException {
        Random random = new Random(1);
        ClusterMap map = Planner.first(topology(1, 3, "h1: 10.0.0.1"), 20_000);
        for (int round = 0, stores = 3; round < 200; round++, stores += random.nextInt(20) == 0 ? 3 : 0) {
            List<Integer> numbers =
                    new ArrayList<>(IntStream.rangeClosed(1, 7).boxed().toList());
            Collections.shuffle(numbers, random);
            Topology topology = topology(
                    1 + random.nextInt(9),
                    stores,
                    numbers.stream()
                            .limit(3 + random.nextInt(5))
                            .map(n -> "h%s: 10.0.0.%s".formatted(n, n))
                            .collect(Collectors.joining(", ")));
            map = plan(map, topology);
            assertThat(plan(map, topology)).isSameAs(map);
            assertThat(MapText.parse(MapText.format(map))).isEqualTo(map);
            if (random.nextBoolean()) {
                continue;
            }
            map = map.listing(map.arrivals()).withoutLeavers();

            assertThat(plan(map, topology)).isSameAs(map);
            assertThat(new Layout(map, topology).topology()).isEqualTo(topology);
            assertThat(map.postings().stream().flatMapToInt(PortNumbers::of)).doesNotHaveDuplicates();
            assertThat(map.inForce(Tier.STORE))
                    .extracting(node -> node.group() + node.host())
                    .doesNotHaveDuplicates();
        }
    }

    private static ClusterMap plan(ClusterMap map, Topology topology) {
        try (FreePorts ports = new FreePorts(topology)) {
            return Planner.plan(map, topology, ports.beside(map));
        }
    }

    private Topology topology(int stateless, int stores, String hosts) throws IOException {
        String text = "{gateway: %1$s, pricing: %1$s, ledger: %1$s, store: %2$s, base_port: 20000, hosts: {%3$s}}"
                .formatted(stateless, stores, hosts);
        return Topology.load(Files.writeString(dir.resolve("t.yaml"), text).toString());
    }
}
