package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.topology.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Holds the alerts, the dashboard and the manual to the metrics that running nodes really serve. */
class MonitoringTest {
    private static final Pattern METRIC = Pattern.compile("(?<![\\w:])((?:tallowpay|process)_[a-z_]*[a-z])(?![\\w*])");
    private static final Path OPS = Shell.ROOT.resolve("ops");
    private static final Path MANUAL = Shell.ROOT.resolve("docs/operations.md");
    private static final String CHECKOUT =
            "{\"merchant\": \"m\", \"items\": [{\"sku\": \"a\", \"quantity\": 1}], \"expected_total\": 1}";

    @TempDir
    Path dir;

    @BeforeEach
    void needsTools() {
        Shell.require("promtool");
        Shell.require("curl");
    }

    @Test
    void everyMetricThatIsNamedExistsAndFollowsTheNamingRules() throws IOException {
        Set<String> named = matches(
                METRIC,
                Files.readString(OPS.resolve("alerts.yaml"))
                        + Files.readString(OPS.resolve("dashboard.json"))
                        + Files.readString(MANUAL));
        StringBuilder served = new StringBuilder();
        Path topology = Files.writeString(
                dir.resolve("t.yaml"), "{opening_credit: 100, gateway: 1, pricing: 1, ledger: 1, store: 3, tls: true}");
        try (TestCluster running = TestCluster.up(dir.resolve("d"), topology.toString())) {
            Cluster cluster = running.control();
            running.write("merchant:m", "PUT /v1/products/a", "price", "{\"price\": 1}");
            for (int i = 0; i < 100; i++) {
                running.write("shopper:s" + i, "POST /v1/checkouts", "k", CHECKOUT);
            }

            // Counters of refusals appear with the first refusal.
            long ledger = cluster.pid(cluster.slot("ledger-0")).orElseThrow();
            Shell.run("kill", "-STOP", ledger).ok();
            running.attempt(running.gateway(0), "shopper:late", "POST /v1/checkouts", "k", CHECKOUT);
            Shell.run("kill", "-CONT", ledger).ok();
            running.write("shopper:late", "POST /v1/checkouts", "k", CHECKOUT);

            for (var daemon : cluster.daemons()) {
                Path page = dir.resolve(daemon.name());
                Shell.run("curl", "-sf", "--noproxy", "*", "-o", page, daemon.adminUrl() + "/metrics")
                        .ok();
                Shell.run("sh", "-c", "promtool check metrics < \"$0\"", page).ok();
                served.append(Files.readString(page));
            }
        }

        assertThat(named).hasSizeGreaterThan(20).isSubsetOf(matches(METRIC, served.toString()));
        assertThat(served).contains("code=\"201\",route=\"checkout\"", "flow=\"payment\",kind=\"first\"");
    }

    @Test
    void prometheusAcceptsTheConfigurationAndTheRulesBehave() throws IOException {
        Setup.init(dir, Topology.load("small"));
        for (String file : List.of("prometheus.yaml", "alerts.yaml")) {
            Files.copy(OPS.resolve(file), dir.resolve(file));
        }

        assertThat(Shell.run("promtool", "check", "config", dir.resolve("prometheus.yaml"))
                        .ok())
                .doesNotContain("WARNING");
        Shell.run("promtool", "test", "rules", OPS.resolve("alerts.test.yaml")).ok();
    }

    @Test
    void recordedIncidentsPageInTimeAndNameTheirTier() {
        Shell.run("promtool", "test", "rules", "platform/system-tests/src/test/resources/incidents.test.yaml")
                .ok();
    }

    @Test
    void theDashboardsQueriesParse() throws IOException {
        ObjectMapper json = new ObjectMapper();
        List<String> queries =
                json.readTree(OPS.resolve("dashboard.json").toFile()).findValuesAsText("expr");
        var rules = queries.stream()
                .map(query -> Map.of(
                        "record", "panel" + queries.indexOf(query), "expr", query.replace("$__rate_interval", "1m")))
                .toList();
        Path file = dir.resolve("rules.json");
        json.writeValue(file.toFile(), Map.of("groups", List.of(Map.of("name", "dashboard", "rules", rules))));

        assertThat(Shell.run("promtool", "check", "rules", file).ok()).contains(queries.size() + " rules found");
    }

    @Test
    void everyAlertHasARunbookEntry() throws IOException {
        String rules = Files.readString(OPS.resolve("alerts.yaml"));
        Set<String> alerts = matches(Pattern.compile("- alert: (\\w+)"), rules);

        assertThat(alerts)
                .isNotEmpty()
                .isSubsetOf(matches(Pattern.compile("\\| `(\\w+)` \\|"), Files.readString(MANUAL)));
        for (String alert : alerts) {
            String anchor = alert.toLowerCase(Locale.ROOT);
            assertThat(rules).contains("runbook_url: docs/operations.md#" + anchor + "\n");
            assertThat(MANUAL).content().contains("| `" + alert + "` | <a id=\"" + anchor + "\"></a>");
        }
    }

    private static Set<String> matches(Pattern pattern, String text) {
        return pattern.matcher(text)
                .results()
                .map(match -> match.group(1))
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
