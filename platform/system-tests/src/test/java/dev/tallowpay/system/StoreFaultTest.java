package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.files.Folders;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Store processes are killed and their disks replaced; every top-up that was acknowledged must still count. */
class StoreFaultTest {
    private static final int WRITERS = 8;
    /** With one shard a credit is part of the write itself, so every balance that is read must have it. */
    private static final String SHOPPER = "shopper:ada";

    private static final String OPERATOR = "operator:olga";
    private static final String TOP_UP = "POST /v1/top-ups";
    private static final String ONE_UNIT = "{\"shopper\": \"ada\", \"amount\": 1}";

    @TempDir
    Path dir;

    private interface Damage {
        void to(Path dataDir, Path backup) throws IOException;
    }

    @Test
    void leadersKilledUnderLoadLoseNothingAcknowledgedAndApplyNothingRefused() throws Exception {
        try (TestCluster cluster = TestCluster.up(dir.resolve("cluster"), "tiny");
                ExecutorService writers = Executors.newFixedThreadPool(WRITERS)) {
            long opening = cluster.balance(SHOPPER);
            AtomicBoolean running = new AtomicBoolean(true);
            AtomicLong applied = new AtomicLong();
            List<Future<List<String>>> unknownKeys = IntStream.range(0, WRITERS)
                    .mapToObj(writer -> writers.submit(() -> writeWhile(running, cluster, "w" + writer, applied)))
                    .toList();
            try {
                for (int kills = 0; kills < 3; kills++) {
                    awaitMore(applied);
                    Slot leader = cluster.leader(0);
                    cluster.control().kill(List.of(leader));
                    awaitMore(applied);
                    new Startup(cluster.control()).start(List.of(leader));
                    awaitRejoined(cluster.control());
                }
            } finally {
                running.set(false);
            }

            long appliedUnseen = 0;
            for (Future<List<String>> keys : unknownKeys) {
                appliedUnseen += keys.get().stream()
                        .filter(key -> closesAsApplied(cluster, key))
                        .count();
            }
            assertThat(cluster.balance(SHOPPER)).isEqualTo(opening + applied.get() + appliedUnseen);
        }
    }

    @Test
    void aReplicaThatReturnsEmptyCannotHelpToLoseWrites() throws Exception {
        loseADisk((dataDir, _) -> Folders.delete(dataDir));
    }

    @Test
    void aReplicaThatReturnsRolledBackCannotHelpToLoseWrites() throws Exception {
        loseADisk((dataDir, backup) -> {
            Folders.delete(dataDir);
            Files.move(backup, dataDir);
        });
    }

    /** C misses 1,000 writes that A and B acknowledge. B then forgets them, and B and C are a majority. */
    private void loseADisk(Damage damage) throws Exception {
        try (TestCluster cluster = TestCluster.up(dir.resolve("cluster"), "tiny")) {
            Cluster control = cluster.control();
            long opening = cluster.balance(SHOPPER);
            topUp(cluster, "early", 10);
            List<Slot> stores = control.slots(Tier.STORE);
            Slot a = stores.get(0);
            Slot b = stores.get(1);
            Slot c = stores.get(2);
            awaitRejoined(control);
            control.stop(List.of(b));
            Folders.copy(control.dataDir(b), dir.resolve("backup"));
            new Startup(control).start(List.of(b));
            awaitRejoined(control);

            control.kill(List.of(c));
            topUp(cluster, "late", 1_000);
            control.kill(List.of(a, b));
            damage.to(control.dataDir(b), dir.resolve("backup"));
            new Startup(control).start(List.of(b, c));

            Eventually.until(
                    "B and C to start", () -> roles(control, List.of(b, c)).size() == 2);
            // Long enough for several elections, if they were going to hold one.
            for (int i = 0; i < 30; i++) {
                assertThat(roles(control, List.of(b, c))).isSubsetOf("rejoining");
                Thread.sleep(100);
            }
            new Startup(control).start(List.of(a));
            assertThat(cluster.balance(SHOPPER)).isEqualTo(opening + 1_010);

            // B and C have recovered the writes themselves.
            awaitRejoined(control);
            control.kill(List.of(a));
            assertThat(cluster.balance(SHOPPER)).isEqualTo(opening + 1_010);
        }
    }

    /** Sends each key once, and returns those whose outcome is unknown. */
    private static List<String> writeWhile(AtomicBoolean running, TestCluster cluster, String name, AtomicLong applied)
            throws InterruptedException {
        List<String> unknown = new ArrayList<>();
        for (int i = 0; running.get(); i++) {
            String key = name + "-" + i;
            switch (cluster.attempt(cluster.gateway(0), OPERATOR, TOP_UP, key, ONE_UNIT)
                    .outcome()) {
                case "applied" -> applied.incrementAndGet();
                case "unknown" -> unknown.add(key);
                default -> Thread.sleep(10);
            }
        }
        return unknown;
    }

    private static void topUp(TestCluster cluster, String name, int count) throws Exception {
        try (ExecutorService writers = Executors.newFixedThreadPool(WRITERS)) {
            List<Future<TestCluster.Answer>> answers = IntStream.range(0, count)
                    .mapToObj(i -> writers.submit(() -> cluster.write(OPERATOR, TOP_UP, name + i, ONE_UNIT)))
                    .toList();
            for (Future<TestCluster.Answer> answer : answers) {
                assertThat(answer.get().outcome()).isEqualTo("applied");
            }
        }
    }

    private static boolean closesAsApplied(TestCluster cluster, String key) {
        TestCluster.Answer closed = cluster.write(OPERATOR, "POST /v1/keys/" + key + "/close", "", "");
        return closed.body().required("state").asText().equals("applied");
    }

    private static void awaitMore(AtomicLong applied) {
        long target = applied.get() + 200;
        Eventually.until("more writes", () -> applied.get() >= target);
    }

    private static void awaitRejoined(Cluster control) {
        Eventually.until("all replicas to rejoin", () -> {
            List<String> roles = roles(control, control.slots(Tier.STORE));
            return roles.size() == 3 && roles.contains("leader") && !roles.contains("rejoining");
        });
    }

    /** Of those that answer. */
    private static List<String> roles(Cluster control, List<Slot> stores) {
        return control.status(stores).stream()
                .flatMap(node -> Stream.ofNullable(node.facts().get("role")))
                .map(JsonNode::asText)
                .toList();
    }
}
