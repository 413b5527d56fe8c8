package dev.tallowpay.harness.report;

import dev.tallowpay.rpc.Tier;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;

/** How evenly a run's calls fell on the nodes of each tier: one bar for each node, busiest first. */
final class Spread {
    /** Keeps a small tier's bars narrow. */
    private static final int MIN_SLOTS = 12;

    private Spread() {}

    static Html of(Map<String, Long> handledByNode) {
        List<Html> figures = Arrays.stream(Tier.values())
                .map(tier -> figure(tier, handledByNode))
                .filter(figure -> !figure.toString().isEmpty())
                .toList();
        return figures.isEmpty() ? Html.EMPTY : Html.of("<div class='spread'>%s</div>", Html.join(figures.stream()));
    }

    private static Html figure(Tier tier, Map<String, Long> handledByNode) {
        List<Map.Entry<String, Long>> nodes = handledByNode.entrySet().stream()
                .filter(node -> node.getKey().startsWith(tier.label() + "-"))
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .toList();
        // Followers take no calls, so the mean is of the nodes that took any.
        LongSummaryStatistics inUse = nodes.stream()
                .mapToLong(Map.Entry::getValue)
                .filter(calls -> calls > 0)
                .summaryStatistics();
        double mean = inUse.getAverage();
        if (inUse.getCount() < 2) {
            return Html.EMPTY;
        }
        double most = nodes.getFirst().getValue();
        Html bars = Html.join(IntStream.range(0, nodes.size()).mapToObj(i -> {
            double height = Math.max(1, 100 * nodes.get(i).getValue() / most);
            return Html.of(
                    "<rect x='%s' width='0.86' y='%s' height='%s'><title>%s: %s calls</title></rect>",
                    i, 100 - height, height, nodes.get(i).getKey(), nodes.get(i).getValue());
        }));
        return Html.of(
                "<figure><figcaption><b>%s</b> <span>busiest of %s: %s the mean</span></figcaption>"
                        + "<svg class='bars %s' viewBox='0 0 %s 100' preserveAspectRatio='none'>%s</svg></figure>",
                tier.label(),
                inUse.getCount(),
                Text.ratio(most / mean),
                tier.label(),
                Math.max(MIN_SLOTS, nodes.size()),
                bars);
    }
}
