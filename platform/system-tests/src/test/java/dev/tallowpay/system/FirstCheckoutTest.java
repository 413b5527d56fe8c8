package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs each walk-through's own text in a shell, so that its page cannot drift from the product. */
class FirstCheckoutTest {
    private static final Pattern SHELL_BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

    @TempDir
    Path dir;

    /** What each block of the page prints. */
    private List<String> run(String page) throws IOException {
        Shell.require("curl");
        String script = SHELL_BLOCK
                .matcher(Files.readString(Shell.ROOT.resolve(page)))
                .results()
                .map(block -> block.group(1))
                .collect(Collectors.joining("echo @@\n"));

        return List.of(Shell.run("env", "TMPDIR=" + dir, "timeout", "600", "bash", "-euo", "pipefail", "-c", script)
                .ok()
                .split("@@", -1));
    }

    @Test
    void theMarketplaceOpensAsWritten() throws IOException {
        Shell.require("jq");

        assertThat(String.join("", run("docs/marketplace.md")))
                .containsSubsequence(
                        "\"sold_out\":false",
                        "{\"state\":\"unfunded\",\"total\":2560}",
                        "\"reference\":\"auth-1\"",
                        "{\"state\":\"applied\"}",
                        "\"balance\":1824",
                        "{\"merchant\":\"m1\",\"type\":\"order\"",
                        "{\"card_pays\":1920}",
                        "\"type\":\"payout\",\"change\":1824",
                        "{\"state\":\"paid\",\"refunded\":640}",
                        "the token has been revoked",
                        "The books balance.");
    }

    @Test
    void theWalkThroughWorksAsWritten() throws IOException {
        List<String> steps = run("docs/first-checkout.md");

        assertThat(steps.get(1)).containsSubsequence("\"price\":1299", "\"total\":2598", "\"added\":1");
        List<String> orders =
                steps.get(2).lines().filter(line -> line.contains("order_id")).toList();
        assertThat(orders).hasSize(2).containsOnly(orders.getFirst());
        assertThat(steps.get(2))
                .containsIgnoringCase("Idempotent-Replayed: true")
                .containsSubsequence("\"balance\":2598", "\"balance\":99997402");
        assertThat(steps.get(3))
                .containsSubsequence(
                        "\"balance\":99997402", "\"balance\":2598", "\"sku\":\"tea\"", "\"state\":\"applied\"");
    }

    @AfterEach
    void killWhatAFailureLeft() throws IOException {
        try (Stream<Path> folders = Files.list(dir)) {
            folders.filter(Cluster::exists).map(Cluster::open).forEach(cluster -> cluster.kill(cluster.slots()));
        }
    }
}
