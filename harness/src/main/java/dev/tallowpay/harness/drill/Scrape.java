package dev.tallowpay.harness.drill;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.cluster.Slot;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URLConnection;
import java.util.Optional;

/** One answer of a node's admin port, as a probe or a metrics server would get it. */
record Scrape(String text) {
    private static final int TIMEOUT_MS = 1_000;

    /** Empty if the node did not answer in time, or not with success. */
    static Optional<Scrape> of(Slot node, String path) {
        try {
            URLConnection connection = node.adminUrl().resolve(path).toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_MS);
            connection.setReadTimeout(TIMEOUT_MS);
            try (InputStream body = connection.getInputStream()) {
                return Optional.of(new Scrape(new String(body.readAllBytes(), UTF_8)));
            }
        } catch (IOException failed) {
            return Optional.empty();
        }
    }

    /** The sum of a metric over its series whose labels contain this text. */
    double sum(String metric, String labels) {
        return text.lines()
                .filter(line ->
                        (line.startsWith(metric + "{") || line.startsWith(metric + " ")) && line.contains(labels))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }
}
