package dev.tallowpay.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.files.Folders;
import dev.tallowpay.files.Sha256;
import dev.tallowpay.files.UserState;
import dev.tallowpay.node.map.BallotBox;
import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Machine;
import dev.tallowpay.node.map.MapFolder;
import dev.tallowpay.node.map.MapText;
import dev.tallowpay.node.map.Motion;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.node.map.Vote;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands against the hosts' real folders, with no network between. */
class AgreementTest {
    private static final List<String> HOSTS = List.of("a", "b", "c", "d");
    private static final int DEEPEST_INTERRUPTION = 2;

    private final Random random = new Random(1);
    private final Map<Integer, ClusterMap> decided = new HashMap<>();
    private final ClusterMap first = Planner.first(
            Topology.load("tiny")
                    .withHosts(HOSTS.stream().map(AgreementTest::host).limit(3).toList()),
            20_000);

    @TempDir
    Path dir;

    @BeforeEach
    void giveEachHostTheFirstMap() throws IOException {
        nameTheCluster();
        HOSTS.forEach(host -> tell(host, first));
    }

    @Test
    void neitherSideOfACutDecidesWithoutAMajority() {
        assertThat(attempt(reseat(1, "a"), Set.of(), "a")).isEqualTo(new Agreement.NoMajority(List.of("b", "c")));
        assertThat(attempt(reseat(0, "b"), Set.of(), "b")).isEqualTo(new Agreement.NoMajority(List.of("a", "c")));

        assertThat(attempt(map -> map, Set.of(), "a", "b", "c")).isEqualTo(new Agreement.Made(first));
    }

    @Test
    void aChangeThatNobodyWasToldOfIsFinishedBeforeAnother() {
        ClusterMap untold = made(attempt(reseat(2, "a"), Set.of(), "a", "b"));

        assertThat(attempt(reseat(2, "c"), Set.of(), "b", "c")).isEqualTo(new Agreement.Overtaken(untold));
    }

    @Test
    void anOperatorsWordCountsOnlyWhereItIsNeeded() {
        assertThat(attempt(reseat(1, "a"), Set.of("b"), "a")).isInstanceOf(Agreement.Made.class);
        assertThat(attempt(reseat(0, "c"), Set.of("b"), "c")).isEqualTo(new Agreement.NoMajority(List.of("a")));
    }

    @Test
    void anOperatorsWordNeverLeavesNobodyToAsk() {
        assertThat(attempt(reseat(1, "d"), Set.of("a", "b", "c")))
                .isEqualTo(new Agreement.NoMajority(List.of("a", "b", "c")));
    }

    @Test
    void aMajorityLeavesNoBreakWhateverTheOperatorSays() {
        assertThat(made(attempt(reseat(1, "a"), Set.of("b", "c"), "a", "c"))
                        .lineage()
                        .breaks())
                .isEmpty();
    }

    @Test
    void twoSidesThatWereEachToldToGoOnAloneNeverTakeEachOthersMap() {
        ClusterMap onA = made(attempt(reseat(1, "a"), Set.of("b", "c"), "a"));
        ClusterMap onB = made(attempt(reseat(0, "b"), Set.of("a", "c"), "b"));
        ClusterMap laterOnB = reseat(2, "b").apply(onB).asAgreed();
        tell("a", onA);
        tell("b", laterOnB);

        assertThat(List.of(onA, onB, laterOnB)).allMatch(map -> map.follows(first));
        assertThat(List.of(
                        onB,
                        laterOnB,
                        reseat(2, "b").andThen(reseat(0, "b")).apply(first).asAgreed()))
                .allMatch(map -> map.isRivalOf(onA) && map.lineage().isSplitFrom(onA.lineage()));
        assertThat(new Agreement(map -> map, Set.of(), random).attempt(onA, motion -> votes(HOSTS, motion)))
                .isEqualTo(new Agreement.Rival("b"));
    }

    /** A known issue: to each side, a cut looks just like hosts that are off. */
    @Test
    void expectedToFailAFalseWordOnBothSidesOfACutGivesAVersionOneMap() {
        Agreement.Outcome onA = attempt(reseat(1, "a"), Set.of("b", "c"), "a");
        Agreement.Outcome onB = attempt(reseat(0, "b"), Set.of("a", "c"), "b");

        assertThatThrownBy(() -> assertNotBothMade(onA, onB)).isInstanceOf(AssertionError.class);
    }

    @Test
    void aHostThatStartsFromAnOldMapDecidesNothingBehindTheBackOfItsEarlierMajority() throws IOException {
        ClusterMap withA = changeThatCForgets();

        assertThat(attempt(reseat(0, "b"), Set.of(), "b", "c")).isEqualTo(new Agreement.NoMajority(List.of("a")));
        assertThat(attempt(reseat(0, "b"), Set.of(), "a", "b", "c")).isEqualTo(new Agreement.Overtaken(withA));
    }

    @Test
    void aHostWithAnOldMapCountsAgainOnceItHasCaughtUp() throws IOException {
        ClusterMap agreed = changeThatCForgets();
        HOSTS.forEach(host -> tell(host, agreed));

        assertThat(new Agreement(reseat(1, "c"), Set.of(), random)
                        .attempt(agreed, motion -> votes(List.of("b", "c"), motion)))
                .isInstanceOf(Agreement.Made.class);
    }

    @Test
    void aHostWithAnOldMapCountsOnTheOperatorsWord() throws IOException {
        changeThatCForgets();

        assertThat(made(attempt(reseat(0, "b"), Set.of("a"), "b", "c"))
                        .lineage()
                        .breaks())
                .hasSize(1);
    }

    @Test
    void hostsThatAllWentBackDecideTogether() throws IOException {
        for (String host : HOSTS) {
            save(host);
        }
        made(attempt(reseat(1, "a"), Set.of(), "a", "b", "c"));
        for (String host : HOSTS) {
            putBack(host);
        }

        assertThat(attempt(reseat(0, "b"), Set.of(), "a", "b", "c")).isInstanceOf(Agreement.Made.class);
    }

    @Test
    void anotherClusterInTheSamePlaceHasForgottenNothing() throws IOException {
        save("a");
        changeThatCForgets();
        putBack("a");
        nameTheCluster();

        assertThat(attempt(reseat(0, "b"), Set.of(), "b", "c")).isInstanceOf(Agreement.Made.class);
    }

    /** A known issue: nothing on b or c then tells that c has voted. */
    @Test
    void expectedToFailAMachineThatGoesBackAsAWholeGivesAVersionOneMap() throws IOException {
        save("c");
        Agreement.Outcome withA = attempt(reseat(1, "a"), Set.of(), "a", "c");
        putBack("c");
        Folders.delete(UserState.dir()
                .resolve("votes")
                .resolve(Sha256.of((Files.readString(dir.resolve("cluster.id")) + " "
                                + dir.resolve("c").toRealPath())
                        .getBytes(UTF_8))));
        Agreement.Outcome withB = attempt(reseat(0, "b"), Set.of(), "b", "c");

        assertThatThrownBy(() -> assertNotBothMade(withA, withB)).isInstanceOf(AssertionError.class);
    }

    /** It leaves a seat on each host. */
    private ClusterMap changeThatCForgets() throws IOException {
        save("c");
        ClusterMap agreed = made(attempt(reseat(0, "a"), Set.of(), "a", "c"));
        putBack("c");
        return agreed;
    }

    private void save(String host) throws IOException {
        Folders.copy(dir.resolve(host), dir.resolve("old-" + host));
    }

    private void putBack(String host) throws IOException {
        Folders.delete(dir.resolve(host));
        Folders.copy(dir.resolve("old-" + host), dir.resolve(host));
    }

    private void nameTheCluster() throws IOException {
        Files.writeString(dir.resolve("cluster.id"), UUID.randomUUID().toString());
    }

    private static void assertNotBothMade(Agreement.Outcome one, Agreement.Outcome other) {
        assertThat(List.of(one, other)).anyMatch(outcome -> !(outcome instanceof Agreement.Made));
    }

    @Test
    void noNumberOfEditsOnAHostThatMissedAChangeOutranksIt() {
        ClusterMap agreed = made(attempt(reseat(2, "a"), Set.of(), "a", "b"));
        ClusterMap stale = first;
        for (int edit = 0; edit < 3; edit++) {
            stale = MapText.parse(MapText.format(reseat(edit, "d").apply(stale)));

            assertThat(stale.follows(first)).isTrue();
            assertThat(stale.follows(agreed)).isFalse();
            assertThat(stale.lineage().isSplitFrom(agreed.lineage())).isFalse();
        }
        assertThat(reseat(0, "d").apply(agreed).follows(reseat(0, "d").apply(first)))
                .isTrue();
    }

    @Test
    void commandsThatInterruptEachOtherAndLoseMessagesGiveEachVersionOneMap() {
        for (int command = 0; command < 150; command++) {
            runCommand(0);
        }

        assertThat(decided).hasSizeGreaterThan(50);
    }

    /** It moves a seat, and so changes who votes next. It may end before it has told anybody. */
    private void runCommand(int depth) {
        String home = HOSTS.get(random.nextInt(HOSTS.size()));
        ClusterMap base = votes(List.of(home), Motion.look(0)).values().stream()
                .findAny()
                .orElseThrow()
                .held();
        Agreement.Outcome outcome = new Agreement(reseat(random.nextInt(3), home), Set.of(), random)
                .attempt(base, motion -> {
                    Map<Voter, Vote> votes = new LinkedHashMap<>();
                    for (String host : Voter.names(Electorate.of(base).hosts())) {
                        if (depth < DEEPEST_INTERRUPTION && random.nextInt(6) == 0) {
                            runCommand(depth + 1);
                        }
                        if (random.nextInt(5) > 0) {
                            votes.putAll(votes(List.of(host), motion));
                        }
                    }
                    votes.keySet().removeIf(_ -> random.nextInt(10) == 0);
                    return votes;
                });
        assertThat(outcome).isNotInstanceOf(Agreement.Rival.class);
        ClusterMap map = switch (outcome) {
            case Agreement.Made(ClusterMap made) -> made;
            case Agreement.Overtaken(ClusterMap other) -> other;
            default -> base;
        };
        assertThat(decided.computeIfAbsent(map.version(), _ -> map)).isEqualTo(map);
        HOSTS.stream().filter(_ -> random.nextBoolean()).forEach(host -> tell(host, map));
    }

    private Agreement.Outcome attempt(UnaryOperator<ClusterMap> change, Set<String> gone, String... reached) {
        return new Agreement(change, gone, random).attempt(first, motion -> votes(List.of(reached), motion));
    }

    private static ClusterMap made(Agreement.Outcome outcome) {
        return ((Agreement.Made) outcome).map();
    }

    private static UnaryOperator<ClusterMap> reseat(int index, String host) {
        Machine machine = host(host).asMachine();
        return map -> {
            Posting old = map.inForce(Tier.STORE).get(index);
            return map.changing(old, old.withMachine(machine).withGeneration(map.version() + 1));
        };
    }

    private static Host host(String name) {
        return new Host(name, "192.0.2." + (HOSTS.indexOf(name) + 1), Host.LOCAL.tiers());
    }

    private Map<Voter, Vote> votes(Collection<String> hosts, Motion motion) {
        try {
            Map<Voter, Vote> votes = new LinkedHashMap<>();
            for (String host : hosts) {
                votes.put(
                        new Voter(host, host(host).address()),
                        new BallotBox(new MapFolder(dir.resolve(host))).cast(motion));
            }
            return votes;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void tell(String host, ClusterMap map) {
        try {
            new MapFolder(dir.resolve(host)).offer(map);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
