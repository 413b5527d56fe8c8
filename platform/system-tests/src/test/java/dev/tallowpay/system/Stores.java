package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.admin.NodeStatus;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.remote.Consoles;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.files.Folders;
import dev.tallowpay.rpc.ConsoleClient;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;

/** What the tests of data folders do to a cluster's store nodes, and the top-ups by which they tell a loss. */
record Stores(TestCluster cluster) {
    private static final String OPERATOR = "operator:olga";

    Cluster control() {
        return cluster.control();
    }

    List<Slot> all() {
        return control().slots(Tier.STORE);
    }

    Slot get(int index) {
        return all().get(index);
    }

    Path folder(int index) {
        return control().dataDir(get(index));
    }

    NodeStatus status(int index) {
        return control().status(List.of(get(index))).getFirst();
    }

    void stop(int... indexes) {
        control().stop(IntStream.of(indexes).mapToObj(this::get).toList());
    }

    void start(int... indexes) {
        new Startup(control()).start(IntStream.of(indexes).mapToObj(this::get).toList());
    }

    /** They would bear witness to a rollback. */
    void restartCallers() {
        for (Tier tier : List.of(Tier.LEDGER, Tier.PRICING)) {
            control().kill(control().slots(tier));
            new Startup(control()).start(control().slots(tier));
        }
    }

    void awaitReady(int... indexes) {
        for (int index : indexes) {
            Eventually.until(
                    "store-" + index + " to be ready", () -> status(index).state() == NodeStatus.State.READY);
        }
    }

    String awaitProblem(int index) {
        return Eventually.get("a problem at store-" + index, () -> status(index).problem());
    }

    /** Has the replicas of group 0 scan their states now. */
    void compare() {
        tellLeader("compare");
    }

    /** Has group 0 seal its open segment now. */
    void seal() {
        tellLeader("seal");
    }

    /** Returns once the group has done what was due by then. */
    void passTimeTo(Instant time) {
        tellLeader("tick", Long.toString(time.toEpochMilli() + 1));
    }

    private void tellLeader(String... words) {
        Eventually.until("a leader to " + words[0], () -> {
            try (ConsoleClient leader = new Consoles(control()).connect(cluster.leader(0), Duration.ofSeconds(10))) {
                leader.ask(words);
                return true;
            } catch (IOException deposed) {
                return false;
            }
        });
    }

    /** A new scan finds the same on all three. */
    void assertAgree() {
        long before = status(cluster.leader(0).index()).facts().path("applied").asLong();
        compare();
        Eventually.until(
                "the replicas to agree",
                () -> IntStream.range(0, 3)
                        .allMatch(
                                index -> status(index).facts().path("compared").asLong() > before));
    }

    void topUp(String name, int count) {
        IntStream.range(0, count)
                .parallel()
                .forEach(i -> assertThat(send(name + i).outcome()).isEqualTo("applied"));
    }

    /** Those top-ups are all remembered. */
    void assertKept(String name, int count) {
        IntStream.range(0, count)
                .parallel()
                .forEach(i -> assertThat(send(name + i).replayed()).as(name + i).isTrue());
    }

    private TestCluster.Answer send(String key) {
        return cluster.write(OPERATOR, "POST /v1/top-ups", key, "{\"shopper\": \"ada\", \"amount\": 1}");
    }

    /** Makes {@code to} a copy of {@code from}. */
    static void put(Path from, Path to) throws IOException {
        Folders.delete(to);
        Folders.copy(from, to);
    }
}
