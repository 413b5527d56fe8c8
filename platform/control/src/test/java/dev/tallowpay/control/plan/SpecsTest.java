package dev.tallowpay.control.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.state.RefusedException;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.Spec;
import dev.tallowpay.control.wire.Tier;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SpecsTest {
    private static ClusterState found(Spec.Builder spec) {
        SplittableRandom random = new SplittableRandom(1);
        return Charters.found(spec.build(), Keys.draw(random), 3, random);
    }

    private static void assertRefused(Consumer<Spec.Builder> change, String reason) {
        Spec.Builder spec = Topologies.spec("a b c", 3, 5);
        Draft draft = new Draft(found(spec));
        change.accept(spec);
        assertThatThrownBy(() -> Specs.adopt(draft, spec.build()))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining(reason);
    }

    @Test
    void refusesWhatNoClusterCanBe() {
        assertRefused(spec -> spec.setReplicas(4), "3 or 5");
        assertRefused(spec -> spec.setReplicas(3), "cannot be lowered");
        assertRefused(spec -> spec.setOpeningCredit(1), "opening_credit");
        assertRefused(spec -> spec.setRepairAfterMillis(1), "repair_after");
        assertRefused(spec -> spec.setBasePort(65_500), "too few ports");
        assertRefused(spec -> spec.getHostsBuilder(1).setName("a"), "one name");
        assertRefused(spec -> spec.getHostsBuilder(1).setAddress("a.example"), "one address");
        assertRefused(spec -> spec.getHostsBuilder(1).clearPort(), "needs a name");
        assertRefused(Spec.Builder::clearHosts, "no host takes");
        assertRefused(spec -> spec.removeTiers(0), "each of the four tiers");
        assertRefused(spec -> Topologies.size(spec, Tier.STORE).setNodes(7), "multiple of 5");
        assertRefused(spec -> Topologies.size(spec, Tier.LEDGER).setNodes(0), "needs a node");
        assertRefused(spec -> Topologies.size(spec, Tier.LEDGER).setSpare(-1), "at most");
    }

    @Test
    void aHostKeepsItsInferredZoneAndANewOneFillsTheGap() {
        Draft draft = new Draft(found(Topologies.spec("a b c", 1, 3)));
        Specs.adopt(draft, Topologies.spec("d c a", 1, 3).build());
        assertThat(draft.hosts(Tier.STORE)).extracting(Host::getZone).containsExactly("1", "2", "0");
    }

    @Test
    void fourOrFiveHostsHaveAZoneEachAndSixShareThree() {
        Draft draft = new Draft(found(Topologies.spec("a b c d", 1, 3)));
        assertThat(draft.hosts(Tier.STORE)).extracting(Host::getZone).containsExactly("0", "1", "2", "3");
        Specs.adopt(draft, Topologies.spec("a b c d e", 1, 3).build());
        assertThat(draft.hosts(Tier.STORE)).extracting(Host::getZone).containsExactly("0", "1", "2", "3", "4");
        Specs.adopt(draft, Topologies.spec("a b c d e f", 1, 3).build());
        assertThat(draft.hosts(Tier.STORE)).extracting(Host::getZone).containsExactly("0", "1", "2", "0", "1", "2");
        Specs.adopt(draft, Topologies.spec("a c d e f", 1, 3).build());
        assertThat(draft.hosts(Tier.STORE)).extracting(Host::getZone).containsExactly("0", "2", "3", "1", "4");
    }

    @Test
    void aHostThatGainsTheStoreIsDealtAZoneAnew() {
        Spec.Builder before = Topologies.spec("a b c d", 1, 3);
        before.getHostsBuilder(3).clearTiers().addTiers(Tier.PRICING);
        Draft draft = new Draft(found(before));
        Specs.adopt(draft, Topologies.spec("a b c d", 1, 3).build());
        assertThat(draft.hosts(Tier.STORE)).extracting(Host::getZone).containsExactly("0", "1", "2", "3");
    }

    @Test
    void fourHostsThatWereDealtToThreeZonesKeepThem() {
        Draft draft = new Draft(found(Topologies.spec("a:0 b:1 c:2 d:0", 1, 3)));
        Specs.adopt(draft, Topologies.spec("a b c d", 1, 3).build());
        assertThat(draft.hosts(Tier.STORE)).extracting(Host::getZone).containsExactly("0", "1", "2", "0");
    }

    @Test
    void noZoneAndNoHostHasAMajorityHoweverUnevenTheZonesAre() {
        SplittableRandom random = new SplittableRandom(2);
        for (int trial = 0; trial < 200; trial++) {
            String hosts = IntStream.range(0, random.nextInt(3, 12))
                    .mapToObj(host -> "h" + host + ":" + (host < 3 ? host : random.nextInt(5) / 2))
                    .collect(Collectors.joining(" "));
            Cluster cluster =
                    new Cluster(found(Topologies.spec(hosts, random.nextInt(1, 8), random.nextBoolean() ? 3 : 5)));
            for (Group group : cluster.state().getGroupsList()) {
                Map<String, Long> byZone = cluster.holders(group.getId()).stream()
                        .collect(Collectors.groupingBy(
                                node -> cluster.hostOf(node).getZone(), Collectors.counting()));
                assertThat(cluster.holders(group.getId())).hasSize(group.getSeats());
                assertThat(byZone.values()).as(hosts).allMatch(count -> 2 * count < group.getSeats());
            }
        }
    }
}
