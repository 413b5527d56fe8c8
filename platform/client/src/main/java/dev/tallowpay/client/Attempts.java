package dev.tallowpay.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tallowpay.client.Messages.Problem;
import dev.tallowpay.client.connection.Dial;
import dev.tallowpay.client.connection.Home;
import dev.tallowpay.client.connection.Welcome;
import dev.tallowpay.client.http.Answer;
import dev.tallowpay.client.http.HttpConnection;
import dev.tallowpay.client.http.UnprocessedException;
import dev.tallowpay.overload.CallDates;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.RetryPlan;
import dev.tallowpay.overload.threads.OwnThreads;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Drives one {@link Intention} over a client's connections. Its steps run on the client's loop, and each starts the next. */
final class Attempts<T> {
    private final Gateways gateways;
    private final ScheduledExecutorService loop;
    private final RandomGenerator random;
    private final Request<T> request;
    private final Tokens tokens;
    private final long startedAt;

    /** The wall clock when the call began. */
    private final long beganMillis;

    /** The end of the caller's patience, in which only an answer that was given at the last deadline is waited for. */
    private final long graceNanos;

    private final CompletableFuture<Result<T>> result = new CompletableFuture<>();
    private @Nullable Intention intention;
    private Problem problem = new Problem(0, "no_answer", "the patience ended before an attempt could leave", null);

    /** The token of an attempt that has yet to leave. A connection that only comes late does not use it up. */
    private @Nullable CompletableFuture<String> unusedToken;

    /** What the current step waits for. */
    private Future<?> awaited = result;

    Attempts(Gateways gateways, Request<T> request, Tokens tokens, long startedAt) {
        this.gateways = gateways;
        this.loop = gateways.transport.loop();
        this.random = gateways.transport.random();
        this.request = request;
        this.tokens = tokens;
        this.startedAt = startedAt;
        this.beganMillis = System.currentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startedAt);
        this.graceNanos =
                Math.min(RetryPlan.ANSWER_GRACE.toNanos(), Deadline.nanosOf(gateways.settings.patience()) / 8);
    }

    CompletableFuture<Result<T>> start() {
        Problem flaw = request.flaw().orElse(null);
        if (flaw != null) {
            return CompletableFuture.completedFuture(Result.failed(Outcome.REFUSED, flaw));
        }
        loop.execute(this::begin);
        result.whenComplete((ended, cancelled) -> {
            if (cancelled != null) {
                loop.execute(() -> awaited.cancel(false));
            }
        });
        return result;
    }

    private void begin() {
        Home.Start start = gateways.connections.start(identity());
        intention = new Intention(
                request.write(),
                gateways.transport.gateways(),
                start.gateway(),
                startedAt,
                Deadline.nanosOf(gateways.settings.budget()),
                Deadline.nanosOf(gateways.settings.patience()));
        intention.setAside(graceNanos);
        if (start.repeat()) {
            intention.repeats();
        }
        attempt(tokens.first);
    }

    private int identity() {
        return request.write() ? request.hashCode() : 0;
    }

    private void attempt(CompletableFuture<String> token) {
        unusedToken = token;
        await(token, intention().patienceNanos(System.nanoTime()), (bearer, failure) -> {
            if (failure == null && bearer == null) {
                giveUp(new Problem(0, "no_token", "the token supplier returned null", null));
            } else if (failure == null) {
                String authorization = "Bearer " + bearer;
                Flaws.ofToken(authorization)
                        .ifPresentOrElse(this::giveUp, () -> connect(connection -> send(connection, authorization)));
            } else if (failure.getCause() instanceof Error error) {
                throw error;
            } else {
                Throwable why = requireNonNullElse(failure.getCause(), failure);
                giveUp(new Problem(0, "no_token", "the token supplier failed: " + why, null));
            }
        });
    }

    /** {@code use} runs in the very turn in which the connection is found to have room. */
    private void connect(Consumer<HttpConnection> use) {
        long since = System.nanoTime();
        if (intention().patienceNanos(since) == 0) {
            next(false);
            return;
        }
        HttpConnection connection = intention().connection(gateways.connections);
        var dialed = new CompletableFuture<Dial>();
        connection.whenDialed(intention().number() == 1, dialed::complete);
        await(dialed, intention().patienceNanos(since), (how, timeout) -> {
            long now = System.nanoTime();
            if (how != Dial.OPENED) {
                unusedToken = null;
            }
            if (how != Dial.OPENED || intention().isLate(now - since)) {
                noAnswer(how == Dial.OPENED ? "the connection came late" : connection.failure());
                next(timeout == null && intention().unsent(how, now - since, now, random));
            } else if (connection.hasRoom()) {
                use.accept(connection);
            } else {
                connect(use);
            }
        });
    }

    private void send(HttpConnection connection, String authorization) {
        unusedToken = null;
        long sentAt = System.nanoTime();
        CompletableFuture<Answer> sent = connection.send(
                request.method(),
                request.target().text(),
                headers(connection, authorization, sentAt),
                request.body(),
                request.target().longPoll());
        long patience = intention().patienceNanos(System.nanoTime()) + graceNanos;
        await(sent, Math.min(intention().timeoutNanos(sentAt), patience), (answer, failure) -> {
            long now = System.nanoTime();
            if (failure == null) {
                correctClock(connection.gateway(), answer, now - sentAt);
                onAnswer(answer, now);
                return;
            }
            noAnswer(failure.toString());
            if (failure instanceof TimeoutException) {
                next(intention().silent(now, random));
            } else if (failure instanceof UnprocessedException) {
                next(intention().unprocessed(now - sentAt, now, random));
            } else {
                next(intention().disconnected(now - sentAt, now, random));
            }
        });
    }

    /** An idle long poll is answered at its deadline, so that must leave time for the way there and back. */
    private long deadlineMillis(HttpConnection connection, long now) {
        long whole = intention().deadlineMillis(now);
        long onTheLink = request.target().longPoll() ? TimeUnit.NANOSECONDS.toMillis(connection.dialNanos()) : 0;
        return whole - Math.min(onTheLink, whole / 2);
    }

    private Map<String, String> headers(HttpConnection connection, String authorization, long now) {
        Map<String, String> headers = new LinkedHashMap<>();
        headers.put("Authorization", authorization);
        headers.put("Deadline-Ms", Long.toString(deadlineMillis(connection, now)));
        headers.put("Patience-Ms", Long.toString(intention().patienceMillis(now)));
        headers.put("Attempt", Integer.toString(intention().number()));
        headers.put(
                "Began-Ms",
                Long.toString(CallDates.began(beganMillis, gateways.clockOffsetsMillis[connection.gateway()])));
        if (!request.body().isEmpty()) {
            headers.put("Content-Type", "application/json");
        }
        if (request.key() != null) {
            headers.put("Idempotency-Key", Request.quote(request.key()));
        }
        String ticket = intention().ticket();
        if (ticket != null) {
            headers.put("Retry-Ticket", ticket);
        }
        return headers;
    }

    private void correctClock(int gateway, Answer answer, long roundTripNanos) {
        gateways.clockOffsetsMillis[gateway] = CallDates.corrected(
                gateways.clockOffsetsMillis[gateway], answer.nowMillis(), System.currentTimeMillis(), roundTripNanos);
    }

    private void onAnswer(Answer answer, long now) {
        Outcome outcome =
                Outcome.of(request.write(), answer.status(), answer.headers().get("Outcome"));
        Problem unreadable = new Problem(answer.status(), "unreadable_answer", "not the API's JSON", null);
        if (outcome.settled()) {
            gateways.connections.home().served(intention().gateway(), now);
        }
        if (outcome == Outcome.APPLIED) {
            result.completeAsync(
                    () -> Json.read(answer.body(), request.answer())
                            .map(Result::applied)
                            .orElseGet(() -> Result.failed(Outcome.UNKNOWN, unreadable)),
                    OwnThreads.WORKERS);
            return;
        }
        problem = Json.read(answer.body(), Problem.class)
                .filter(read -> read.code() != null)
                .orElse(unreadable);
        long hintMillis = Long.parseLong(answer.headers().get("Retry-After-Ms", "0"));
        if (outcome == Outcome.UNKNOWN) {
            intention().doubt();
        }
        if (!outcome.settled() && problem.code().equals(Intention.UNREAD)) {
            next(intention().refusedUnread(hintMillis, now, random));
            return;
        }
        boolean again =
                intention().answered(outcome, hintMillis, answer.headers().get("Retry-Ticket"), now);
        if (!again) {
            // A proxy reports a gateway that it cannot reach with a page of its own.
            String code = problem.equals(unreadable) && answer.status() >= 500 ? "unavailable" : problem.code();
            gateways.connections.home().failed(intention().gateway(), identity(), code);
        }
        next(again);
    }

    private void askForRoom(HttpConnection connection) {
        await(
                connection.askForRoom(),
                Math.min(connection.replyWithinNanos(), intention().patienceNanos(System.nanoTime())),
                (welcome, timeout) ->
                        next(intention().greeted(timeout == null ? welcome : Welcome.NONE, System.nanoTime(), random)));
    }

    private void next(boolean again) {
        if (!again) {
            giveUp(problem);
            return;
        }
        Runnable due = intention().greetsFirst() ? () -> connect(this::askForRoom) : () -> attempt(nextToken());
        awaited = loop.schedule(() -> step(due), intention().dueAt() - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    private CompletableFuture<String> nextToken() {
        return unusedToken != null ? unusedToken : tokens.renew(loop);
    }

    private void noAnswer(String why) {
        problem = new Problem(
                0, "no_answer", gateways.settings.gateways().get(intention().gateway()) + ": " + why, null);
    }

    /** The application's callbacks must not run on the loop, which they could block. */
    private void giveUp(Problem last) {
        Result<T> failed = Result.failed(intention().outcome(), last);
        result.completeAsync(() -> failed, OwnThreads.WORKERS);
    }

    /** For a future that completes on the loop. It is failed after so long. */
    private <V> void await(CompletableFuture<V> future, long nanos, BiConsumer<V, Throwable> then) {
        awaited = future;
        if (!future.isDone()) {
            Future<?> timer = loop.schedule(
                    () -> future.completeExceptionally(new TimeoutException()), nanos, TimeUnit.NANOSECONDS);
            future.whenComplete((value, failure) -> timer.cancel(false));
        }
        future.whenComplete((value, failure) -> step(() -> then.accept(value, failure)));
    }

    /** A step that throws, as on a proxy's malformed header, must leave the caller neither waiting nor sure. */
    private void step(Runnable step) {
        try {
            if (!result.isDone()) {
                step.run();
            }
        } catch (RuntimeException e) {
            intention().doubt();
            giveUp(new Problem(0, "no_answer", "the call broke off: " + e, null));
        } catch (Error e) {
            OwnThreads.WORKERS.execute(() -> result.completeExceptionally(e));
        }
    }

    private Intention intention() {
        return requireNonNull(intention);
    }
}
