package dev.tallowpay.harness.drill;

import dev.tallowpay.cluster.admin.AdminClient;
import dev.tallowpay.cluster.layout.Slot;
import java.util.Optional;

/** One answer of a node's admin port, as a probe or a metrics server would get it. */
record Scrape(String text) {
    /** Empty if the node did not answer in time, or not with success. */
    static Optional<Scrape> of(Slot node, String path) {
        return AdminClient.get(node, path).map(Scrape::new);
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
