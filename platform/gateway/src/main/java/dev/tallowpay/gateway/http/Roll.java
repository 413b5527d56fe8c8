package dev.tallowpay.gateway.http;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** A sample of a loop's latest requests. When traffic falls, their connections show whether its callers can still be reached. */
final class Roll {
    /** One request is drawn from each span of this length. */
    private static final long SPAN_NANOS = Duration.ofMillis(100).toNanos();

    private static final int SPANS = 32;

    /** Longer than a silence takes to be noticed in light traffic. Older requests are no part of the fall. */
    private static final long OLDEST_NANOS = Duration.ofSeconds(10).toNanos();

    private record Drawn(long spanFrom, Connection connection, boolean proxied) {}

    private final ArrayDeque<Drawn> sample = new ArrayDeque<>();
    private int inSpan;
    private double drawsAfter;
    private long calledFor;
    private List<Drawn> called = List.of();

    void onRequest(Connection connection, Inbound request, boolean proxied, long now) {
        // A health check's link says nothing of the callers'.
        if (request.header(Header.AUTHORIZATION) == null) {
            return;
        }
        Drawn last = sample.peekLast();
        if (last == null || now - last.spanFrom >= SPAN_NANOS) {
            inSpan = 1;
            draw(new Drawn(now, connection, proxied));
        } else if (++inSpan > drawsAfter) {
            draw(new Drawn(sample.removeLast().spanFrom, connection, proxied));
        }
    }

    /** The nth of a span is still the drawn one after m with a chance of n in m, so all are equally likely. */
    private void draw(Drawn request) {
        drawsAfter = inSpan / ThreadLocalRandom.current().nextDouble();
        sample.addLast(request);
        if (sample.size() > SPANS) {
            sample.removeFirst();
        }
    }

    /** Whether all answer. Later calls for the same fall go to the same connections, of which any may then have closed. */
    CompletableFuture<Boolean> call(long fellAt) {
        boolean again = fellAt == calledFor;
        if (!again) {
            calledFor = fellAt;
            called = sample.stream()
                    .filter(drawn -> fellAt - drawn.spanFrom < OLDEST_NANOS)
                    .toList();
        }
        if (called.stream().anyMatch(Drawn::proxied)) {
            return CompletableFuture.completedFuture(false);
        }
        return all(called.stream()
                .map(Drawn::connection)
                .distinct()
                .map(connection -> Probe.of(connection, again))
                .toList());
    }

    /** False as soon as one is. */
    static CompletableFuture<Boolean> all(List<CompletableFuture<Boolean>> answers) {
        var all = new CompletableFuture<Boolean>();
        var _ = CompletableFuture.allOf(answers.stream()
                        .map(answer -> answer.thenApply(yes -> yes || all.complete(false)))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, failure) -> all.complete(failure == null));
        return all;
    }
}
