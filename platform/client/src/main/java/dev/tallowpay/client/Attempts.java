package dev.tallowpay.client;

import dev.tallowpay.client.Messages.Problem;
import dev.tallowpay.overload.Deadline;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Drives one {@link Intention} over java.net.http. Each step starts the next, so no two run at once. */
final class Attempts<T> {
    private static final String MALFORMED = "malformed_request";

    private final Gateways gateways;
    private final Request<T> request;
    private final Intention intention;
    private final CompletableFuture<Result<T>> result = new CompletableFuture<>();

    Attempts(Gateways gateways, Request<T> request, long startedAt) {
        this.gateways = gateways;
        this.request = request;
        Home.Start start = gateways.home.start(request, startedAt);
        this.intention = new Intention(
                request.write(),
                gateways.size(),
                start.gateway(),
                startedAt,
                Deadline.nanosOf(gateways.settings.budget()),
                Deadline.nanosOf(gateways.settings.patience()));
        if (start.repeat()) {
            intention.repeats();
        }
    }

    CompletableFuture<Result<T>> start() {
        request.flaw().ifPresentOrElse(flaw -> next(false, flaw), () -> step(this::send));
        return result;
    }

    private void send() {
        String authorization;
        try {
            authorization = "Bearer " + gateways.settings.token().get();
        } catch (Exception e) {
            next(false, new Problem(0, "no_token", "the token supplier failed: " + e, null));
            return;
        }
        if (intention.patienceNanos(System.nanoTime()) == 0) {
            next(false, new Problem(0, "no_answer", "the patience ended before an attempt could leave", null));
            return;
        }
        Flaws.ofToken(authorization).ifPresentOrElse(flaw -> next(false, flaw), () -> send(authorization));
    }

    private void send(String authorization) {
        long now = System.nanoTime();
        int gateway = intention.gateway();
        HttpClient http = gateways.connections.current();
        var departure = new Departure(
                HttpRequest.BodyPublishers.ofString(request.body()), () -> intention.isLate(System.nanoTime() - now));
        CompletableFuture<Answer> sent = Answer.to(build(departure, authorization, now), http);
        result.whenComplete((ended, failure) -> sent.cancel(true));
        CompletableFuture<Survey> survey = new CompletableFuture<>();
        ifUnconnectedAfter(Survey.OVERDUE_NANOS, sent, departure, () -> {
            lookInto(gateway, survey);
            // By then the JDK has given up, and its report is waiting for the common pool.
            ifUnconnectedAfter(
                    Intention.CONNECT_TIMEOUT.toNanos(),
                    sent,
                    departure,
                    () -> sent.completeExceptionally(new HttpConnectTimeoutException("no connection")));
        });
        // The timeout of HttpRequest does not cover the body, and can be reported as a failure to connect.
        sent.orTimeout(
                        Math.min(intention.timeoutNanos(now), intention.patienceNanos(System.nanoTime())),
                        TimeUnit.NANOSECONDS)
                .whenCompleteAsync(
                        (response, failure) -> {
                            if (failure == null) {
                                gateways.connections.answered(http, gateway);
                                step(() -> onAnswer(response, departure, System.nanoTime() - now, survey));
                                return;
                            }
                            if (!(unwrap(failure) instanceof IOException)) {
                                gateways.connections.unanswered(http, gateway, now);
                            }
                            step(() -> onFailure(unwrap(failure), departure, System.nanoTime() - now, survey));
                        },
                        gateways.threads);
    }

    /**
     * Only a connection that is overdue is looked into before the timeout. An answer is also overdue when a tier behind the
     * gateway has stalled, and then a fleet of devices must not start shaking hands. See journal/a-connection-each.md.
     */
    private void lookInto(int own, CompletableFuture<Survey> survey) {
        gateways.replies(own).thenAccept(replied -> {
            if (!replied) {
                gateways.surveyAround(own).thenAccept(survey::complete);
            }
        });
    }

    private void ifUnconnectedAfter(long nanos, CompletableFuture<?> sent, Departure departure, Runnable then) {
        CompletableFuture.delayedExecutor(nanos, TimeUnit.NANOSECONDS, gateways.threads)
                .execute(() -> {
                    if (!sent.isDone() && !departure.connected()) {
                        then.run();
                    }
                });
    }

    private HttpRequest build(Departure body, String authorization, long now) {
        HttpRequest.Builder http = HttpRequest.newBuilder(
                        gateways.url(intention.gateway(), request.target().text()))
                .method(request.method(), body)
                .header("Authorization", authorization)
                .header("Deadline-Ms", Long.toString(intention.deadlineMillis(now)))
                .header("Patience-Ms", Long.toString(intention.patienceMillis(now)))
                .header("Attempt", Integer.toString(intention.number()));
        if (!request.body().isEmpty()) {
            http.header("Content-Type", "application/json");
        }
        if (request.key() != null) {
            http.header("Idempotency-Key", Request.quote(request.key()));
        }
        if (intention.ticket() != null) {
            http.header("Retry-Ticket", intention.ticket());
        }
        return http.build();
    }

    private void onAnswer(Answer response, Departure departure, long tookNanos, CompletableFuture<Survey> survey) {
        HttpHeaders headers = response.headers();
        Outcome outcome = Outcome.of(
                request.write(),
                response.status(),
                headers.firstValue("Outcome").orElse(null));
        Problem unreadable = new Problem(response.status(), "unreadable_answer", "not the API's JSON", null);
        if (outcome.settled()) {
            gateways.home.served(intention.gateway(), System.nanoTime());
        }
        if (outcome == Outcome.APPLIED) {
            Optional<T> value = Json.read(response.body(), request.answer());
            result.complete(value.map(Result::applied).orElseGet(() -> Result.failed(Outcome.UNKNOWN, unreadable)));
            return;
        }
        Problem problem = Json.read(response.body(), Problem.class)
                .filter(read -> read.code() != null)
                .orElse(unreadable);
        long hintMillis = headers.firstValueAsLong("Retry-After-Ms").orElse(0);
        long now = System.nanoTime();
        if (outcome == Outcome.UNKNOWN || departure.repeated()) {
            intention.doubt();
        }
        if (departure.repeated() && problem.code().equals(MALFORMED)) {
            // The JDK resends over HTTP/2 with the headers of its upgrade. What the call met was a closed connection.
            int closed = intention.gateway();
            moveOn(
                    closed,
                    intention.disconnected(tookNanos, now, gateways.random.get()),
                    new Problem(0, "no_answer", gateways.url(closed, "") + ": the connection closed", null));
        } else if (!outcome.settled() && problem.code().equals(Intention.UNREAD)) {
            // A survey begun only now would find every gateway awake.
            int woken = intention.gateway();
            moveOn(
                    woken,
                    intention.refusedUnread(survey.getNow(Survey.NONE), hintMillis, now, gateways.random.get()),
                    problem);
        } else {
            boolean again = intention.answered(
                    outcome, hintMillis, headers.firstValue("Retry-Ticket").orElse(null), now);
            if (!again) {
                gateways.home.failed(intention.gateway(), request, problem.code());
            }
            next(again, problem);
        }
    }

    private static Throwable unwrap(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }

    /** The JDK may hide the reason under an exception of its own, such as "Too many retries". */
    private static boolean causedBy(Throwable failure, Class<?> reason) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause).anyMatch(reason::isInstance);
    }

    /** Only the departure tells whether the request left. The exception then tells how to go on. */
    private void onFailure(Throwable failure, Departure departure, long tookNanos, CompletableFuture<Survey> early) {
        int failed = intention.gateway();
        Problem problem = new Problem(0, "no_answer", gateways.url(failed, "") + ": " + failure, null);
        boolean unconnected = departure.callOff() && failure instanceof IOException;
        if (departure.late()) {
            next(intention.connectedLate(System.nanoTime()), problem);
        } else if (unconnected && causedBy(failure, HttpConnectTimeoutException.class)) {
            // A survey begun only now could find a network that has just healed, and send everybody in at once.
            early.completeOnTimeout(Survey.NONE, Survey.REPLY_WITHIN_NANOS, TimeUnit.NANOSECONDS);
            await(early, Survey.NONE, survey -> failOver(survey, problem));
        } else if (unconnected && !causedBy(failure, ConnectException.class) && intention.isLateToBreakOff(tookNanos)) {
            next(intention.connectedLate(System.nanoTime()), problem);
        } else if (unconnected) {
            moveOn(failed, intention.unreachable(System.nanoTime(), gateways.random.get()), problem);
        } else if (failure instanceof IOException && !early.isDone()) {
            // Java 17.0.15 also ends here when a gateway says GOAWAY, which fails all calls on its connection.
            moveOn(failed, intention.disconnected(tookNanos, System.nanoTime(), gateways.random.get()), problem);
        } else {
            await(
                    early.isDone() ? early : gateways.surveyAround(failed),
                    Survey.NONE,
                    survey -> moveOn(
                            failed, intention.silent(survey, System.nanoTime(), gateways.random.get()), problem));
        }
    }

    /** Failing over adds nothing while the gateway stays away. Once it is back, that comes on top of its callers. */
    private void failOver(Survey survey, Problem problem) {
        int failed = intention.gateway();
        await(gateways.isBack(failed, survey.refuge()), false, back -> {
            long now = System.nanoTime();
            moveOn(
                    failed,
                    back ? intention.connectedLate(now) : intention.connectTimedOut(survey, now, gateways.random.get()),
                    problem);
        });
    }

    private void moveOn(int failed, boolean again, Problem problem) {
        gateways.home.moved(failed, intention.gateway());
        next(again, problem);
    }

    private void greet(Problem problem) {
        await(
                gateways.askForRoom(intention.gateway()),
                Welcome.NONE,
                welcome -> next(intention.greeted(welcome, System.nanoTime(), gateways.random.get()), problem));
    }

    /** Goes on when a check of some gateway ends, or without its result when the caller's patience does. */
    private <V> void await(CompletableFuture<V> check, V unfinished, Consumer<V> then) {
        check.copy()
                .completeOnTimeout(unfinished, intention.patienceNanos(System.nanoTime()), TimeUnit.NANOSECONDS)
                .whenCompleteAsync(
                        (value, failure) -> step(() -> then.accept(failure == null ? value : unfinished)),
                        gateways.threads);
    }

    private void next(boolean again, Problem problem) {
        if (again) {
            long wait = intention.dueAt() - System.nanoTime();
            CompletableFuture.delayedExecutor(wait, TimeUnit.NANOSECONDS, gateways.threads)
                    .execute(() -> step(intention.greetsFirst() ? () -> greet(problem) : this::send));
        } else {
            result.complete(Result.failed(intention.outcome(), problem));
        }
    }

    /** A step that throws, as on a proxy's malformed header, must leave the caller neither waiting nor sure. */
    private void step(Runnable step) {
        try {
            if (!result.isDone()) {
                step.run();
            }
        } catch (RuntimeException e) {
            intention.doubt();
            next(false, new Problem(0, "no_answer", "the call broke off: " + e, null));
        } catch (Error e) {
            result.completeExceptionally(e);
        }
    }
}
