package com.example.check;

import dev.tallowpay.overload.CallDates;
import dev.tallowpay.overload.RetryPlan;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** HTTP clients that come back when they are booked, as {@link RetryPlan} says. They use both endpoints in turn. */
final class HttpDevices implements Devices {
    private static final Duration BUDGET = Duration.ofSeconds(2);

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final URI edge;
    private int asked;

    private HttpDevices(String edge) {
        this.edge = URI.create("http://" + edge);
    }

    static Devices start(Chain chain) throws IOException {
        String stock = chain.add("com.example.stock.Stock", Tap.Protocol.HTTP_1, "--server.port=%s");
        return new HttpDevices(chain.add(
                "com.example.storefront.Storefront",
                Tap.Protocol.HTTP_1,
                "--server.port=%s",
                "--stock.url=http://" + stock));
    }

    @Override
    public CompletableFuture<Boolean> ask() {
        long now = System.currentTimeMillis();
        HttpRequest.Builder request = asked++ % 2 == 0
                ? HttpRequest.newBuilder(edge.resolve("/api/availability"))
                : HttpRequest.newBuilder(edge.resolve("/api/orders"))
                        .header("Idempotency-Key", CallDates.key(now).toString())
                        .POST(HttpRequest.BodyPublishers.noBody());
        request.timeout(BUDGET.plus(RetryPlan.ANSWER_GRACE)).header("Deadline-Ms", Long.toString(BUDGET.toMillis()));
        request.header("Began-Ms", Long.toString(now));
        return attempt(request, 1, System.nanoTime() + PATIENCE.toNanos());
    }

    private CompletableFuture<Boolean> attempt(HttpRequest.Builder request, int number, long giveUpAt) {
        long patienceMillis = Math.max(1, TimeUnit.NANOSECONDS.toMillis(giveUpAt - System.nanoTime()));
        request.setHeader("Attempt", Integer.toString(number)).setHeader("Patience-Ms", Long.toString(patienceMillis));
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
                .handle((response, silence) -> {
                    if (response != null && response.statusCode() == 200) {
                        return CompletableFuture.completedFuture(true);
                    }
                    OptionalLong wait = waitAfter(response, request, giveUpAt - System.nanoTime());
                    if (wait.isEmpty()) {
                        return CompletableFuture.completedFuture(false);
                    }
                    Executor later =
                            CompletableFuture.delayedExecutor(wait.getAsLong(), TimeUnit.NANOSECONDS, Runnable::run);
                    return CompletableFuture.runAsync(() -> {}, later)
                            .thenCompose(due -> attempt(request, number + 1, giveUpAt));
                })
                .thenCompose(Function.identity());
    }

    /** Also puts the ticket, if there is one, on the request. */
    private static OptionalLong waitAfter(HttpResponse<?> response, HttpRequest.Builder request, long patienceNanos) {
        if (response == null) {
            return RetryPlan.afterSilence(patienceNanos, ThreadLocalRandom.current());
        }
        Optional<String> ticket = response.headers().firstValue("Retry-Ticket");
        ticket.ifPresent(booked -> request.setHeader("Retry-Ticket", booked));
        long millis = response.headers().firstValueAsLong("Retry-After-Ms").orElse(0);
        return RetryPlan.afterHint(ticket.isPresent(), TimeUnit.MILLISECONDS.toNanos(millis), patienceNanos);
    }
}
