package dev.tallowpay.cluster.change;

import dev.tallowpay.cluster.ClusterException;
import dev.tallowpay.node.map.Posting;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Paces a command's waiting, says what it waits for whenever that changes, and gives up if nothing does. */
final class Patience {
    private static final Duration POLL = Duration.ofMillis(300);
    private static final Duration LIMIT = Duration.ofMinutes(3);
    private static final int SHOWN = 4;

    private final Consumer<String> progress;
    private List<String> awaited = List.of();
    private long since = System.nanoTime();

    Patience(Consumer<String> progress) {
        this.progress = progress;
    }

    /** @param advice is asked for when the time is up */
    void waitFor(List<String> obstacles, Supplier<String> advice) {
        if (!obstacles.equals(awaited)) {
            awaited = obstacles;
            renew();
            progress.accept("Waiting for " + brief(obstacles));
        }
        if (System.nanoTime() - since > LIMIT.toNanos()) {
            throw new ClusterException("after %s minutes still waiting for %s. %s"
                    .formatted(LIMIT.toMinutes(), brief(obstacles), advice.get()));
        }
        LockSupport.parkNanos(POLL.toNanos());
    }

    void renew() {
        since = System.nanoTime();
    }

    static String brief(List<String> items) {
        String first = items.stream().limit(SHOWN).collect(Collectors.joining(", "));
        return items.size() > SHOWN ? first + " and " + (items.size() - SHOWN) + " more" : first;
    }

    static String names(List<Posting> nodes) {
        return brief(nodes.stream().map(Posting::name).toList());
    }
}
