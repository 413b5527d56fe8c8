package dev.tallowpay.control.admin;

import static dev.tallowpay.control.state.Timing.HEARTBEAT_NANOS;

import dev.tallowpay.control.io.Environment;
import dev.tallowpay.control.wire.Endpoint;
import dev.tallowpay.control.wire.Envelope;
import dev.tallowpay.control.wire.Request;
import dev.tallowpay.control.wire.Response;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A command's requests. Each is repeated until it is answered or its time is up, which the leader makes harmless. */
public final class Calls {
    private static final class Call {
        final Supplier<List<Endpoint>> to;
        final Request request;
        final long giveUpAt;
        final CompletableFuture<Optional<Response>> answer = new CompletableFuture<>();
        long dueAt;

        Call(Supplier<List<Endpoint>> to, Request request, long now, Duration patience) {
            this.to = to;
            this.request = request;
            dueAt = now;
            giveUpAt = now + patience.toNanos();
        }
    }

    private final Environment env;
    private final Map<Long, Call> calls = new LinkedHashMap<>();

    public Calls(Environment env) {
        this.env = env;
    }

    /** Call at least ten times a second. */
    public void tick() {
        for (Call call : List.copyOf(calls.values())) {
            if (env.now() - call.giveUpAt >= 0) {
                calls.remove(call.request.getId());
                call.answer.complete(Optional.empty());
            } else if (env.now() - call.dueAt >= 0) {
                call.dueAt = env.now() + HEARTBEAT_NANOS;
                call.to.get().forEach(to -> env.send(to, Envelope.newBuilder().setRequest(call.request)));
            }
        }
    }

    public void receive(Envelope envelope) {
        Call call = envelope.hasResponse() ? calls.remove(envelope.getResponse().getId()) : null;
        if (call != null) {
            call.answer.complete(Optional.of(envelope.getResponse()));
        }
    }

    /** The first answer, or none. */
    CompletableFuture<Optional<Response>> ask(Supplier<List<Endpoint>> to, Request.Builder request, Duration patience) {
        Call call = new Call(to, request.setId(env.random().nextLong()).build(), env.now(), patience);
        calls.put(call.request.getId(), call);
        return call.answer;
    }

    /** The answers of those who give one. */
    CompletableFuture<Map<Endpoint, Response>> askEach(List<Endpoint> all, Request.Builder request, Duration patience) {
        Map<Endpoint, Response> answers = new LinkedHashMap<>();
        return CompletableFuture.allOf(all.stream()
                        .map(to -> ask(() -> List.of(to), request, patience)
                                .thenAccept(answer -> answer.ifPresent(response -> answers.put(to, response))))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> answers);
    }

    CompletableFuture<?> pause(Duration time) {
        return ask(List::of, Request.newBuilder(), time);
    }
}
