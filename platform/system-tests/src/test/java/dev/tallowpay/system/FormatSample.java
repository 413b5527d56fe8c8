package dev.tallowpay.system;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Slot;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Makes the sample that {@link StoredFormatTest} opens: a zip of a tiny cluster's three data folders and
 * the answers it gave. Run it once for each new format, and never again for an old one.
 */
final class FormatSample {
    static final String EXCHANGES = "exchanges.json";

    /** Since format 2, data folders open only in the cluster that they name. */
    static final String CLUSTER_ID = "cluster.id";

    /** The key is empty for anything but a keyed write. */
    record Exchange(String subject, String request, String key, String body, int status, JsonNode answer) {}

    private static final String SHOPPER = "shopper:ann";
    private static final String MERCHANT = "merchant:m1";
    private static final int ORDERS = 40;

    private final TestCluster cluster;
    private final List<Exchange> exchanges = new ArrayList<>();

    private FormatSample(TestCluster cluster) {
        this.cluster = cluster;
    }

    /** Arguments: an empty folder to work in, and the zip to write. */
    public static void main(String[] args) throws IOException {
        try (TestCluster cluster = TestCluster.up(Path.of(args[0]), "tiny")) {
            FormatSample sample = new FormatSample(cluster);
            Cluster control = cluster.control();
            sample.write("flushed");
            control.down();
            control.up();
            sample.write("only-in-the-log");
            sample.read();
            control.kill(control.slots());
            try (FileSystem zip = FileSystems.newFileSystem(Path.of(args[1]), Map.of("create", true))) {
                Files.write(zip.getPath(EXCHANGES), new ObjectMapper().writeValueAsBytes(sample.exchanges));
                Files.copy(control.dir().resolve(CLUSTER_ID), zip.getPath(CLUSTER_ID));
                for (Slot store : control.slots(Tier.STORE)) {
                    copyFiles(control.dataDir(store), zip.getPath(store.name()));
                }
            }
        }
    }

    /** Leaves out RocksDB's notes for people, which are most of a small folder. */
    static void copyFiles(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                if (!file.getFileName().toString().matches("LOG.*|OPTIONS.*")) {
                    Path copy = to.resolve(from.relativize(file).toString());
                    Files.createDirectories(copy.getParent());
                    Files.copy(file, copy);
                }
            }
        }
    }

    /** Every kind of write, a cart that is long to keep, and enough orders for whole statements. */
    private void write(String part) {
        String items = "\"merchant\": \"m1\", \"items\": [{\"sku\": \"" + part + "\", \"quantity\": 2}]";
        String line = "{\"merchant\": \"m1\", \"sku\": \"" + part + "\", \"quantity\": 3}";
        ask(MERCHANT, "PUT /v1/products/" + part, part + "-price", "{\"price\": 1299}");
        ask(SHOPPER, "POST /v1/cart/items", part + "-add", line);
        for (String filler : List.of("a".repeat(100), "b".repeat(100), "c".repeat(100))) {
            ask(MERCHANT, "PUT /v1/products/" + filler, part + filler, "{\"price\": 1}");
            ask(SHOPPER, "POST /v1/cart/items", part + filler, line.replace(part, filler));
        }
        ask(SHOPPER, "DELETE /v1/cart/items/m1/" + part, part + "-remove", "");
        ask(SHOPPER, "POST /v1/cart/items", part + "-add-again", line);
        ask("operator:op", "POST /v1/top-ups", part + "-top-up", "{\"shopper\": \"ann\", \"amount\": 7}");
        ask(SHOPPER, "POST /v1/checkouts", part + "-declined", "{" + items + ", \"expected_total\": 1}");
        ask(SHOPPER, "POST /v1/keys/" + part + "-closed/close", "", "");
        for (int i = 0; i < ORDERS; i++) {
            ask(
                    SHOPPER,
                    "POST /v1/checkouts",
                    i % 2 == 0 ? part + i : UUID.randomUUID().toString(),
                    "{" + items + ", \"expected_total\": 2598}");
        }
        JsonNode order = exchanges.getLast().answer().required("order_id");
        ask(MERCHANT, "POST /v1/refunds", part + "-refund", "{\"order_id\": " + order + ", \"amount\": 500}");
        ask(SHOPPER, "POST /v1/quotes", "", "{" + items + "}");
    }

    private void read() {
        ask(SHOPPER, "GET /v1/cart", "", "");
        for (String subject : List.of(SHOPPER, MERCHANT)) {
            Stream.of("account", "orders", "events").forEach(what -> ask(subject, "GET /v1/" + what, "", ""));
        }
    }

    private void ask(String subject, String request, String key, String body) {
        TestCluster.Answer answer = cluster.write(subject, request, key, body);
        exchanges.add(new Exchange(subject, request, key, body, answer.status(), answer.body()));
    }
}
