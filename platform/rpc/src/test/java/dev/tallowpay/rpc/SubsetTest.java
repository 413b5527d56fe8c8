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
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class SubsetTest {
    /** Its multiples are spread evenly between 0 and 1, in every shift. */
    private static final double GOLDEN_RATIO = 0.6180339887;

    private static final int ROUND_MILLIS = (int) Shifts.ROUND.toMillis();

    @Property(seed = "31", tries = 60)
    void loadIsEvenForAnySizes(
            @ForAll @IntRange(min = 1, max = 40) int gateways,
            @ForAll @IntRange(min = 1, max = 120) int pricing,
            @ForAll @IntRange(min = 1, max = 40) int shards,
            @ForAll @IntRange(max = 5000) int callsPerGateway) {
        Roster roster = roster(gateways, pricing, shards);
        assertEvenLoad(roster, Shifts.MAX_TEAM, callsPerGateway);
        Roster onOneMachine = roster(gateways, pricing, shards, InetAddress.getLoopbackAddress());
        assertEvenLoad(onOneMachine, Shifts.MAX_TEAM_ON_ONE_MACHINE, callsPerGateway);
    }

    @Test
    void shardsThatHaveNoSlotsYetLeaveNoNodesIdle() {
        Roster five = roster(8, 40, 5);
        Roster grown = new Roster(
                Stream.of(Tier.values())
                        .flatMap(tier -> five.tier(tier).stream())
                        .toList(),
                SlotTable.founding(2));

        Set<Peer> used = new HashSet<>();
        for (Peer gateway : grown.tier(Tier.GATEWAY)) {
            Subset subset = Subset.of(grown, gateway, Tier.PRICING, 0);
            subset.carry(1_000_000);
            used.addAll(subset.nearest());
        }

        assertThat(used).hasSize(40);
        for (int callsPerGateway : List.of(0, 1_000, 10_000)) {
            assertThat(onDuty(grown, callsPerGateway)).isEqualTo(onDuty(roster(8, 40, 1), callsPerGateway));
        }
    }

    /** While a subset has spares, a team does the work of all its places, in equal parts. */
    @Property(seed = "36", tries = 60)
    void noNodeOfALongSubsetCarriesMoreThanItsShareOfATeam(
            @ForAll @IntRange(min = 1, max = 40) int gateways,
            @ForAll @IntRange(min = 5, max = 160) int pricing,
            @ForAll @IntRange(min = 1, max = 12) int shards,
            @ForAll @IntRange(max = 5000) int callsPerGateway,
            @ForAll boolean oneMachine) {
        Roster roster = roster(gateways, pricing, shards, oneMachine ? InetAddress.getLoopbackAddress() : machine(0));
        int team = oneMachine ? Shifts.MAX_TEAM_ON_ONE_MACHINE : Shifts.MAX_TEAM;
        double placesPerWorker = Math.max(1, (double) Math.ceilDiv(pricing, leastTeams(roster)) / team);

        assertThat(Arrays.stream(loads(roster, callsPerGateway))).allMatch(load -> load < 1.04 * placesPerWorker);
    }

    @Property(seed = "32", tries = 200)
    void aDetourGetsRoundAnyRunOfNodesThatIsAMinority(
            @ForAll @IntRange(min = 3, max = 480) int pricing, @ForAll @IntRange(max = 479) int firstLost) {
        Roster roster = roster(1, pricing, 1);
        int[] detours = Subset.of(roster, roster.tier(Tier.GATEWAY).getFirst(), Tier.PRICING, 0)
                .detours();
        assertThat(detours).doesNotHaveDuplicates().hasSizeLessThanOrEqualTo(8);
        assertThat(Arrays.stream(detours)).anyMatch(step -> Math.floorMod(step - firstLost, pricing) >= pricing / 2);
    }

    @Property(seed = "33", tries = 10)
    void aGatewayPrefersAsFewNodesInALargeClusterAsInASmallOne(@ForAll @IntRange(min = 1, max = 4) int scale) {
        Roster roster = roster(40 * scale, 120 * scale, 10 * scale);
        Set<Integer> preferred = new HashSet<>();
        Set<Integer> atOneMoment = new HashSet<>();
        for (int shard = 0; shard < roster.shards(); shard++) {
            Subset subset = Subset.of(roster, roster.tier(Tier.GATEWAY).get(3), Tier.PRICING, shard);
            atOneMoment.addAll(List.of(subset.preferred(0, 100), subset.preferred(0.999, 100)));
            for (int millis = 0; millis < ROUND_MILLIS; millis++) {
                preferred.addAll(List.of(subset.preferred(0, millis), subset.preferred(0.999, millis)));
                assertThat(subset.nearest()).contains(subset.ring().get(subset.preferred(0.5, millis)));
            }
        }
        assertThat(preferred).hasSizeLessThanOrEqualTo(10 * Shifts.MAX_TEAM);
        assertThat(atOneMoment).hasSizeLessThanOrEqualTo(20);
    }

    @Test
    void atThePeakOneNodeOfASubsetIsOnDutyAndMoreAsTheLoadGrows() {
        Roster roster = roster(40, 120, 10);

        assertThat(onDuty(roster, 2_000)).hasSize(1);
        assertThat(onDuty(roster, 10_500)).hasSize(3);
        assertThat(onDuty(roster, 50_000)).hasSize(12);
    }

    @Test
    void aShortSubsetUsesAllItsNodesAllTheTime() {
        assertThat(onDuty(roster(2, 4, 2), 1)).containsOnly(0, 1);
    }

    @Test
    void aSubsetLongerThanATeamCallsInTheRestUnderLoad() {
        Roster roster = roster(160, 480, 40);
        Set<Integer> used = new HashSet<>();
        for (Peer gateway : roster.tier(Tier.GATEWAY)) {
            Subset subset = Subset.of(roster, gateway, Tier.PRICING, 0);
            subset.carry(3_600);
            IntStream.range(0, ROUND_MILLIS).forEach(millis -> used.add(subset.preferred(0.5, millis)));
        }

        assertThat(used).hasSize(48);
    }

    @Test
    void onOneMachineAGatewaySendsThePeakOfAllShardsToOneTeamOfFour() {
        Roster roster = roster(40, 120, 10, InetAddress.getLoopbackAddress());
        for (int shard = 0; shard < roster.shards(); shard++) {
            Subset subset = Subset.of(roster, roster.tier(Tier.GATEWAY).get(15), Tier.PRICING, shard);
            // A stall, the peak, and the catching up.
            for (int callsPerS : List.of(0, 2_000, 3_000)) {
                subset.carry(callsPerS);
                assertThat(IntStream.range(0, ROUND_MILLIS).map(millis -> subset.preferred(0.5, millis)))
                        .containsOnly(24, 25, 26, 27);
            }
            assertThat(IntStream.rangeClosed(24, 27).map(place -> subset.detour(place, 2)))
                    .as("where their calls spill to")
                    .containsOnly(24, 25, 26, 27);
        }
        assertThat(onDuty(roster, 2_000)).hasSize(5);
    }

    @Test
    void allOfATierAskTheSameNodeOfItAboutAShard() {
        Roster roster = roster(1, 120, 10);

        assertThat(roster.tier(Tier.PRICING))
                .extracting(self -> Subset.of(roster, self, Tier.PRICING, 3).preferred(0.9, self.index()))
                .containsOnly(36);
    }

    @Property(seed = "34", tries = 40)
    void aCallStaysOnItsGatewaysMachineAsFarAsTheLedger(
            @ForAll @IntRange(min = 2, max = 12) int machines,
            @ForAll @IntRange(min = 12, max = 40) int gateways,
            @ForAll @IntRange(min = 12, max = 120) int pricing,
            @ForAll @IntRange(min = 12, max = 60) int ledgers) {
        int[] sizes = {gateways, pricing, ledgers, 6};
        Roster roster = roster(sizes, (_, index) -> machine(index % machines));
        for (Tier from : List.of(Tier.GATEWAY, Tier.PRICING)) {
            for (Peer caller : roster.tier(from)) {
                Subset subset = Subset.of(roster, caller, from == Tier.GATEWAY ? Tier.PRICING : Tier.LEDGER, 1);
                assertThat(IntStream.range(0, ROUND_MILLIS)
                                .mapToObj(draw -> subset.ring().get(subset.preferred(draw * GOLDEN_RATIO % 1, draw))))
                        .allMatch(peer -> peer.machine().equals(caller.machine()));
            }
        }
    }

    @Property(seed = "36", tries = 40)
    void aCallStaysInItsZoneUnlessThatWouldOverloadIt(
            @ForAll @IntRange(min = 1, max = 2) int gatewaysEach,
            @ForAll @IntRange(min = 1, max = 20) int pricingEach,
            @ForAll @IntRange(min = 1, max = 10) int ledgersEach) {
        Roster roster = inThreeZones(3 * gatewaysEach, 3 * pricingEach, 3 * ledgersEach);
        for (Tier from : List.of(Tier.GATEWAY, Tier.PRICING)) {
            for (Peer caller : roster.tier(from)) {
                Subset subset = Subset.of(roster, caller, from == Tier.GATEWAY ? Tier.PRICING : Tier.LEDGER, 0);
                assertThat(IntStream.range(0, ROUND_MILLIS)
                                .mapToObj(draw -> subset.ring().get(subset.preferred(draw * GOLDEN_RATIO % 1, draw))))
                        .allMatch(peer -> peer.index() % 3 == caller.index() % 3);
            }
        }
        assertThat(inThreeZones(3 * gatewaysEach + 1, 3 * pricingEach, 3 * ledgersEach)
                        .keepsCallsLocal())
                .isFalse();
        assertThat(inThreeZones(3 * gatewaysEach, 3 * pricingEach, 2).keepsCallsLocal())
                .isFalse();
    }

    private static Roster inThreeZones(int... sizes) {
        List<Peer> peers = new ArrayList<>();
        for (Tier tier : List.of(Tier.GATEWAY, Tier.PRICING, Tier.LEDGER)) {
            for (int i = 0; i < sizes[tier.ordinal()]; i++) {
                peers.add(new Peer(tier, i, new InetSocketAddress(machine(peers.size()), 1), peers.size()));
            }
        }
        return new Roster(
                peers,
                List.of(),
                SlotTable.founding(1),
                peers.stream().collect(Collectors.toMap(Peer::id, peer -> "zone-" + peer.index() % 3)),
                0);
    }

    @Property(seed = "35", tries = 40)
    void loadIsEvenOnMachinesWithEqualShares(
            @ForAll @IntRange(min = 2, max = 10) int machines,
            @ForAll @IntRange(min = 1, max = 4) int gateways,
            @ForAll @IntRange(min = 1, max = 12) int pricing,
            @ForAll @IntRange(max = 9000) int callsPerGateway) {
        int[] sizes = {machines * gateways, machines * pricing, machines, 6};

        Roster roster = roster(sizes, (_, index) -> machine(index % machines));
        boolean spares = pricing > Shifts.MAX_TEAM_ON_ONE_MACHINE;

        for (double load : loads(roster, spares ? Integer.MAX_VALUE : callsPerGateway)) {
            assertThat(load).isCloseTo(1, withinPercentage(4));
        }
        int onDuty = Math.min(pricing, Shifts.MAX_TEAM_ON_ONE_MACHINE);
        assertThat(Arrays.stream(loads(roster, callsPerGateway)))
                .as("a team shares the work of its spares equally")
                .allMatch(load -> load < 1.04 * pricing / onDuty);
    }

    @Test
    void theSecondChoiceIsOnTheSameMachineAndTheThirdOnTheNext() {
        Roster roster = roster(new int[] {40, 120, 60, 30}, (_, index) -> machine(index % 12));
        Subset subset = Subset.of(roster, roster.tier(Tier.GATEWAY).get(5), Tier.PRICING, 0);

        assertThat(Arrays.stream(subset.detours())
                        .limit(3)
                        .mapToObj(step -> subset.ring().get(subset.detour(subset.preferred(0, 0), step))))
                .extracting(peer -> peer.address().getAddress())
                .containsExactly(machine(5), machine(5), machine(6));
    }

    @Test
    void gatewaysOnMachinesOfTheirOwnSortCallsByShard() {
        Roster roster =
                roster(new int[] {4, 6, 6, 6}, (tier, index) -> machine(tier == Tier.GATEWAY ? 9 + index : index % 3));

        assertThat(roster.tier(Tier.GATEWAY))
                .allMatch(self -> Subset.of(roster, self, Tier.PRICING, 1).preferred(0.5, 0) >= 3);
    }

    private static void assertEvenLoad(Roster roster, int team, int callsPerGateway) {
        // A subset that is longer than a team has spares, until the load calls for all of its nodes.
        boolean spares = roster.tier(Tier.PRICING).size() > team * leastTeams(roster);
        for (double load : loads(roster, spares ? Integer.MAX_VALUE : callsPerGateway)) {
            assertThat(load).isCloseTo(1, withinPercentage(4));
        }
    }

    /** On one machine, where the gateways have lanes of their own, two subsets make one. */
    private static int leastTeams(Roster roster) {
        List<Peer> gateways = roster.tier(Tier.GATEWAY);
        boolean ownLanes = gateways.getFirst().isOnLoopback()
                && gateways.size() >= roster.subsets()
                && roster.tier(Tier.PRICING).size() > 3 * roster.subsets();
        return ownLanes ? Math.ceilDiv(roster.subsets(), 2) : roster.subsets();
    }

    /** Of each pricing node, over the tier's mean. */
    private static double[] loads(Roster roster, int callsPerGateway) {
        double[] calls = new double[roster.tier(Tier.PRICING).size()];
        for (Peer gateway : roster.tier(Tier.GATEWAY)) {
            for (int shard = 0; shard < roster.shards(); shard++) {
                Subset subset = Subset.of(roster, gateway, Tier.PRICING, shard);
                subset.carry(callsPerGateway);
                for (int draw = 0; draw < 8 * ROUND_MILLIS; draw++) {
                    calls[subset.preferred(draw * GOLDEN_RATIO % 1, draw)]++;
                }
            }
        }
        double mean = Arrays.stream(calls).average().orElseThrow();
        return Arrays.stream(calls).map(one -> one / mean).toArray();
    }

    private static Set<Integer> onDuty(Roster roster, int callsPerGateway) {
        Set<Integer> places = new HashSet<>();
        for (Peer gateway : roster.tier(Tier.GATEWAY)) {
            Subset subset = Subset.of(roster, gateway, Tier.PRICING, 0);
            subset.carry(callsPerGateway);
            places.addAll(List.of(subset.preferred(0.01, 1234), subset.preferred(0.99, 1234)));
        }
        return places;
    }

    private static Roster roster(int gateways, int pricing, int shards) {
        return roster(gateways, pricing, shards, InetAddress.ofLiteral("192.0.2.1"));
    }

    private static Roster roster(int gateways, int pricing, int shards, InetAddress host) {
        return roster(new int[] {gateways, pricing, 1, 3 * shards}, (_, _) -> host);
    }

    private static InetAddress machine(int number) {
        return InetAddress.ofLiteral("192.0.2." + (1 + number));
    }

    private static Roster roster(int[] sizes, BiFunction<Tier, Integer, InetAddress> hosts) {
        List<Peer> peers = new ArrayList<>();
        for (Tier tier : Tier.values()) {
            for (int i = 0; i < sizes[tier.ordinal()]; i++) {
                peers.add(new Peer(tier, i, new InetSocketAddress(hosts.apply(tier, i), 1)));
            }
        }
        return new Roster(peers);
    }
}
