package dev.tallowpay.system;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.cut.Backup;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.folder.Secrets;
import dev.tallowpay.cluster.remote.Consoles;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.rpc.ConsoleClient;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Makes the sample that {@link StoredFormatTest} opens: a zip of a small cluster's folder after a crash, its backup, its
 * archive, and the answers it gave. Run it once for each new format, as platform/store/README.md says, and never
 * again for a released one.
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
    private static final List<String> OF_ONE_RUN = List.of("run", "logs", "cluster.json", "prometheus-targets.json");
    private static final Pattern TIME = Pattern.compile("[0-9-]{10}T[0-9:.]+Z");

    private final TestCluster cluster;
    private final List<Exchange> exchanges = new ArrayList<>();

    private FormatSample(TestCluster cluster) {
        this.cluster = cluster;
    }

    /** Arguments: an empty folder to work in, whose path stays in the sample, and the zip to write. */
    public static void main(String[] args) throws IOException {
        Path work = Path.of(args[0]);
        try (TestCluster cluster = TestCluster.up(
                        work.resolve("cluster"), topologyIn(work, "").toString());
                FileSystem zip = FileSystems.newFileSystem(Path.of(args[1]), Map.of("create", true))) {
            FormatSample sample = new FormatSample(cluster);
            sample.addFolder(zip);
            new Startup(cluster.control()).up();
            Backup.take(cluster.control(), work.resolve("backup"));
            copyFiles(work.resolve("backup"), zip.getPath("backup"));
            sample.addArchive(work, zip);
        }
    }

    /** With two groups, so that they have settled with each other. */
    static Path topologyIn(Path dir, String more) throws IOException {
        return Files.writeString(
                dir.resolve("sample.yaml"),
                "opening_credit: 100000000\ngateway: 1\npricing: 1\nledger: 1\nstore: 6\n" + more);
    }

    private void addFolder(FileSystem zip) throws IOException {
        Cluster control = cluster.control();
        write("flushed");
        sell("sealed");
        market("sealed");
        for (int group = 0; group < 2; group++) {
            try (ConsoleClient leader = new Consoles(control).connect(cluster.leader(group), Duration.ofSeconds(10))) {
                leader.ask("seal");
            }
        }
        Eventually.until("all to have sealed", () -> storesWithSegments() == 6);
        sell("flushed");
        market("flushed");
        control.down();
        new Startup(control).up();
        write("only-in-the-log");
        sell("only-in-the-log");
        market("only-in-the-log");
        read();
        control.killAll();
        try (Stream<Path> parts = Files.list(control.dir())) {
            for (Path part : parts.toList()) {
                if (!OF_ONE_RUN.contains(part.toFile().getName())) {
                    copyFiles(part, zip.getPath("cluster", part.toFile().getName()));
                }
            }
        }
        Files.write(zip.getPath(EXCHANGES), new ObjectMapper().writeValueAsBytes(exchanges));
    }

    /** It has a base, history that has left the replicas, and writes that only its log has. */
    private void addArchive(Path work, FileSystem zip) throws IOException {
        Path archive = Files.createDirectory(work.resolve("archive"));
        Path topology = topologyIn(work, "archive: {url: '%s', keep_local_mib: 0}".formatted(archive));
        Shell.tallowpay("apply", "--dir", cluster.control().dir(), "--topology", topology)
                .ok();
        Eventually.until("history to leave the replicas", () -> storesWithSegments() == 0);
        awaitCut(archive);
        sell("archived");
        market("archived");
        awaitCut(archive);
        cluster.control().killAll();
        copyFiles(archive, zip.getPath("archive"));
        Files.write(zip.getPath("archive-" + EXCHANGES), new ObjectMapper().writeValueAsBytes(exchanges));
    }

    private static void awaitCut(Path archive) {
        Instant now = Instant.now();
        Eventually.until("a cut after " + now, () -> {
            String said = Shell.tallowpay(
                            "restore", "--from", archive, "--dir", archive.resolveSibling("trial-" + UUID.randomUUID()))
                    .out();
            return TIME.matcher(said)
                    .results()
                    .limit(1)
                    .anyMatch(cut -> Instant.parse(cut.group()).isAfter(now));
        });
    }

    private long storesWithSegments() {
        return cluster.control().slots(Tier.STORE).stream()
                .map(store -> cluster.control()
                        .dataDir(store)
                        .resolve("state/db")
                        .toFile()
                        .list((_, name) -> name.endsWith(".segment")))
                .filter(segments -> segments != null && segments.length > 0)
                .count();
    }

    /** Puts a sample's data in a folder such as releases had before there were maps, and upgrades that. */
    static Cluster migrated(FileSystem sample, Path dir) throws IOException {
        Folder folder = new Folder(dir);
        Topology tiny = Topology.load("tiny");
        folder.write(folder.topologies().usersFile(), tiny.text());
        folder.write(folder.tokenKey(), Secrets.random());
        folder.write(folder.linkSecret(), Secrets.random());
        if (Files.exists(sample.getPath(CLUSTER_ID))) {
            folder.write(folder.clusterId(), Files.readAllBytes(sample.getPath(CLUSTER_ID)));
        }
        for (String store : List.of("store-0", "store-1", "store-2")) {
            copyFiles(sample.getPath(store), dir.resolve(store));
        }
        return Setup.init(dir, tiny);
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

    /** Stock, references, a payout, and holds that are captured, voided and left open. Each part has its own parties. */
    private void sell(String part) {
        String merchant = "merchant:" + part;
        String checkout = """
                {"merchant": "%s", "items": [{"sku": "a", "quantity": 1}], "expected_total": 50, "reference": "r"}""".formatted(part);
        ask(merchant, "PUT /v1/products/a", "price", "{\"price\": 50, \"stock\": 9, \"hold_s\": 600}");
        ask(merchant, "POST /v1/products/a/stock", "stock", "{\"change\": -1}");
        for (String end : List.of("capture", "void", "open")) {
            ask("shopper:" + part + end, "POST /v1/checkouts", "k", checkout);
            String order = "/v1/orders/"
                    + exchanges.getLast().answer().required("order_id").asText();
            if (!end.equals("open")) {
                ask(merchant, "POST " + order + "/" + end, end, end.equals("void") ? "" : "{\"amount\": 40}");
                ask(merchant, "GET " + order, "", "");
            }
        }
        ask(merchant, "POST /v1/payouts", "payout", "{\"operator\": \"bank\", \"amount\": 30}");
        ask(merchant, "PUT /v1/products/b", "unsold", "{\"price\": 5, \"stock\": 3, \"hold_s\": 60}");
        ask(merchant, "GET /v1/products/b", "", "");
    }

    /** Offers with fees, card orders and a revocation. The last part's fees are still on their way when the nodes are killed. */
    private void market(String part) {
        String merchant = "merchant:market-" + part;
        String operator = "operator:market-" + part;
        ask(merchant, "PUT /v1/products/a", "price", "{\"price\": 100}");
        ask(merchant, "PUT /v1/products/held", "held", "{\"price\": 100, \"stock\": 9, \"hold_s\": 600}");

        String paid = payOffer(part, "paid", "a", "");
        ask(merchant, "POST /v1/refunds", "refund", "{\"order_id\": \"%s\", \"amount\": 33}".formatted(paid));
        ask(merchant, "GET /v1/orders/" + paid, "", "");
        for (String sku : List.of("a", "held")) {
            String funded = payOffer(part, "card-" + sku, sku, ", \"funding\": \"card\"");
            ask(operator, "POST /v1/orders/" + funded + "/fund", "fund-" + sku, "{\"reference\": \"r\"}");
            ask(operator, "GET /v1/keys/fund-" + sku, "", "");
            if (sku.equals("held")) {
                ask(merchant, "POST /v1/orders/" + funded + "/capture", "capture", "{\"amount\": 70}");
            }
            ask(operator, "GET /v1/orders/" + funded, "", "");
        }
        payOffer(part, "unfunded", "held", ", \"funding\": \"card\"");
        ask(merchant, "GET /v1/account", "", "");
        ask(operator, "POST /v1/revocations", "revoke", "{\"subject\": \"shopper:revoked-%s\"}".formatted(part));
    }

    /** Returns the order's id. A restored cluster has other keys and would not take the offer, so only a look-up is kept. */
    private String payOffer(String part, String buyer, String sku, String more) {
        String shopper = part + "-" + buyer;
        JsonNode offer = cluster.write(
                        "operator:market-" + part, "POST /v1/offers", "", """
                {"shopper": "%s", "merchant": "market-%s", "items": [{"sku": "%s", "quantity": 1}], "fee": 11,
                 "adjustments": [{"kind": "tax", "amount": 20}, {"kind": "discount", "amount": 5}]%s}""".formatted(shopper, part, sku, more))
                .body();
        String id = offer.required("id").asText();
        JsonNode order = cluster.write(
                        "shopper:" + shopper, "POST /v1/checkouts", id, "{\"offer\": " + offer.required("offer") + "}")
                .body();
        ask("shopper:" + shopper, "GET /v1/keys/" + id, "", "");
        return order.required("order_id").asText();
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
