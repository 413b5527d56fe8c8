package dev.tallowpay.cluster.remote;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.node.admin.Health;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Names the wall clocks that are far from the others'. */
public final class Clocks {
    private static final Duration FAR = Duration.ofSeconds(5);

    private Clocks() {}

    /** Right clocks can differ by {@code asking}, the time that it took to get these answers. */
    public static List<String> farOff(Map<? extends Daemon, JsonNode> answers, Duration asking) {
        List<? extends Map.Entry<? extends Daemon, JsonNode>> byClock = answers.entrySet().stream()
                .filter(answer -> answer.getValue().has(Health.CLOCK_FACT))
                .sorted(Comparator.comparingLong(Clocks::millisOf))
                .toList();
        return byClock.stream()
                .<String>mapMulti((answer, lines) -> {
                    Duration off = Duration.ofMillis(millisOf(answer) - millisOf(byClock.get(byClock.size() / 2)));
                    if (off.abs().compareTo(FAR.plus(asking)) > 0) {
                        lines.accept("The clock of %s on %s is %s s %s most others. Set it right."
                                .formatted(
                                        answer.getKey().name(),
                                        answer.getKey().host().name(),
                                        off.abs().toSeconds(),
                                        off.isNegative() ? "behind" : "ahead of"));
                    }
                })
                .toList();
    }

    private static long millisOf(Map.Entry<? extends Daemon, JsonNode> answer) {
        return answer.getValue().path(Health.CLOCK_FACT).asLong();
    }
}
