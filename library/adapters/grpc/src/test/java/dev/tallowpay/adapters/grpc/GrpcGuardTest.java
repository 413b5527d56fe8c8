package dev.tallowpay.adapters.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.service.Door;
import dev.tallowpay.overload.service.Errand;
import dev.tallowpay.overload.service.Fields;
import dev.tallowpay.overload.service.Meters;
import dev.tallowpay.overload.service.Position;
import dev.tallowpay.overload.service.Request;
import dev.tallowpay.overload.service.Stay;
import dev.tallowpay.overload.service.Trouble;
import dev.tallowpay.overload.service.UnansweredException;
import dev.tallowpay.overload.service.WakefulClock;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCallListener;
import io.grpc.HandlerRegistry;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.inprocess.InProcessChannelBuilder;
import io.grpc.inprocess.InProcessServerBuilder;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class GrpcGuardTest {
    private static final MethodDescriptor<String, String> ASK = MethodDescriptor.newBuilder(new Text(), new Text())
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName("test/Ask")
            .build();

    private static final MethodDescriptor<String, String> TALK = ASK.toBuilder()
            .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
            .setFullMethodName("test/Talk")
            .build();
    private static final Map<String, ?> RETRYING = Map.of(
            "methodConfig",
            List.of(Map.of(
                    "name", List.of(Map.of()),
                    "retryPolicy",
                            Map.of(
                                    "maxAttempts",
                                    3.0,
                                    "initialBackoff",
                                    "0.001s",
                                    "maxBackoff",
                                    "0.001s",
                                    "backoffMultiplier",
                                    1.0,
                                    "retryableStatusCodes",
                                    List.of("UNAVAILABLE")))));

    private final List<Runnable> cleanUp = new ArrayList<>();
    private final AtomicInteger handled = new AtomicInteger();

    @AfterEach
    void stop() {
        cleanUp.forEach(Runnable::run);
    }

    @Test
    void aGuardedChannelNeverRetries() throws IOException {
        String failing = serve(Function.identity(), this::fail);

        assertThatThrownBy(() -> ask(open(retrying(failing)))).hasMessageStartingWith("UNAVAILABLE");
        assertThat(handled.getAndSet(0)).isEqualTo(3);
        assertThatThrownBy(() -> ask(open(GrpcGuard.channel(retrying(failing)))))
                .hasMessageStartingWith("UNAVAILABLE");
        assertThat(handled).hasValue(1);
    }

    @Test
    void anInnerServiceForbidsAStockClientToRetry() throws IOException {
        String inner = serve(Position.INNER, this::fail);

        assertThatThrownBy(() -> ask(open(retrying(inner)))).hasMessageStartingWith("UNAVAILABLE");
        assertThat(handled).hasValue(1);
    }

    @Test
    void aStockClientsRetryIsBookedAtTheEdgeAndMarkedAtTheEndOfTheChain() throws IOException {
        String last = serve(Position.INNER, (question, reply) -> {
            Errand errand = Objects.requireNonNull(Errand.current());
            if (handled.get() == 0) {
                fail(question, reply);
            } else {
                answer(
                        reply,
                        "retry " + errand.retry() + ", deadline "
                                + errand.timeLeft().isPresent());
            }
        });
        String edge = serve(Position.EDGE, relayTo(serve(Position.INNER, relayTo(last))));

        assertThat(ask(open(retrying(edge)))).isEqualTo("retry true, deadline true");
    }

    @Test
    void queueingAndTheLeastShareTravelUpTheChain() throws IOException {
        Executor busy = CompletableFuture.delayedExecutor(30, TimeUnit.MILLISECONDS);
        String last = serve(
                builder -> GrpcGuard.server(builder.executor(busy), Position.INNER.withRetryShare(0.05)),
                (question, reply) -> answer(reply, "yes"));
        var trailers = new AtomicReference<Metadata>();
        Channel edge = open(InProcessChannelBuilder.forName(serve(Position.EDGE, relayTo(last)))
                .intercept(MetadataUtils.newCaptureMetadataInterceptor(new AtomicReference<>(), trailers)));

        ask(edge);

        Metadata reported = Objects.requireNonNull(trailers.get());
        assertThat(Wire.get(reported, Fields.RETRY_SHARE)).isEqualTo("0.05");
        assertThat(Long.parseLong(Wire.get(reported, Fields.QUEUED_US))).isGreaterThanOrEqualTo(30_000);
    }

    @Test
    void noHandlerStartsAfterItsDeadlinePassedInTheQueue() throws IOException {
        var queue = new ConcurrentLinkedQueue<Runnable>();
        String server = serve(builder -> GrpcGuard.server(builder.executor(queue::add), Position.INNER), this::fail);
        Channel channel = open(InProcessChannelBuilder.forName(server));

        assertThatThrownBy(() -> ClientCalls.blockingUnaryCall(
                        channel, ASK, CallOptions.DEFAULT.withDeadlineAfter(1, TimeUnit.SECONDS), "?"))
                .hasMessageStartingWith("DEADLINE_EXCEEDED");
        assertThat(queue).isNotEmpty();
        for (Runnable task = queue.poll(); task != null; task = queue.poll()) {
            task.run();
        }
        assertThat(handled).hasValue(0);
    }

    @Test
    void aStalledPeerIsSparedNearlyAllCalls() throws Exception {
        long began = WakefulClock.SHARED.nanos();
        Channel channel = open(GrpcGuard.channel(
                InProcessChannelBuilder.forName(serve(Function.identity(), (question, reply) -> {}))));
        for (int i = 0; i < 32; i++) {
            ClientCalls.futureUnaryCall(channel.newCall(ASK, CallOptions.DEFAULT), "?");
        }

        long refused = refusedOfALaterBurst(channel);
        if (WakefulClock.SHARED.mayHavePausedSince(began)) {
            // The guard takes one silence for this process's own.
            refused = Math.max(refused, refusedOfALaterBurst(channel));
        }

        assertThat(refused).isGreaterThan(100);
    }

    private static long refusedOfALaterBurst(Channel channel) throws InterruptedException {
        Thread.sleep(200);
        CallOptions atOnce = CallOptions.DEFAULT.withExecutor(Runnable::run);
        return IntStream.range(0, 200)
                .filter(i -> ClientCalls.futureUnaryCall(channel.newCall(ASK, atOnce), "?")
                        .isDone())
                .count();
    }

    @Test
    void aRefusalReachesItsListenerOffTheCallersStackAndOnItsErrand() throws IOException {
        Channel channel = open(GrpcGuard.channel(InProcessChannelBuilder.forName(serve(Position.INNER, this::fail))));
        var stay = (Stay.Admitted) new Door(Position.INNER, Clock.SYSTEM)
                .enter(Request.of(Map.of(Fields.DEADLINE_MS, "200")::get, System.nanoTime()), 0);
        while (!stay.errand().timeLeft().orElseThrow().isZero()) {
            LockSupport.parkNanos(1_000_000);
        }
        var heard = new CompletableFuture<List<Object>>();
        var listener = new ClientCall.Listener<String>() {
            @Override
            public void onClose(Status status, Metadata trailers) {
                heard.complete(Arrays.asList(status.getCode(), Errand.current(), Thread.currentThread()));
            }
        };

        stay.errand().run(() -> channel.newCall(ASK, CallOptions.DEFAULT).start(listener, new Metadata()));

        assertThat(heard.join())
                .startsWith(Status.Code.DEADLINE_EXCEEDED, stay.errand())
                .doesNotContain(Thread.currentThread());
    }

    @Test
    void aRefusedStreamIsNeverReady() throws IOException {
        Channel channel = open(GrpcGuard.channel(InProcessChannelBuilder.forName(serve(Position.INNER, this::fail))));
        var stay = (Stay.Admitted) new Door(Position.INNER, Clock.SYSTEM)
                .enter(Request.of(Map.of(Fields.DEADLINE_MS, "200")::get, System.nanoTime()), 0);
        while (!stay.errand().timeLeft().orElseThrow().isZero()) {
            LockSupport.parkNanos(1_000_000);
        }
        var ready = new CompletableFuture<Boolean>();

        stay.errand().run(() -> {
            ClientCall<String, String> call = channel.newCall(TALK, CallOptions.DEFAULT);
            call.start(new ClientCall.Listener<>() {}, new Metadata());
            ready.complete(call.isReady());
        });

        assertThat(ready).isCompletedWithValue(false);
    }

    @Test
    void aStreamsHandlerWorksOnItsErrandAndPassesARefusalOn() throws IOException {
        String last = serve(Position.INNER, (question, reply) -> {
            if (handled.get() == 0) {
                fail(question, reply);
            } else {
                answer(
                        reply,
                        "retry " + Objects.requireNonNull(Errand.current()).retry());
            }
        });
        Channel edge = open(retrying(serve(Position.EDGE, relayTo(last))));

        assertThat(ClientCalls.blockingUnaryCall(
                        edge, TALK, CallOptions.DEFAULT.withDeadlineAfter(30, TimeUnit.SECONDS), "?"))
                .isEqualTo("retry true");
    }

    @Test
    void aStreamPastItsDeadlineIsNotOpened() throws IOException {
        var headers = new Metadata();
        Wire.set(headers, Fields.DEADLINE_MS, "0");
        Channel channel = open(InProcessChannelBuilder.forName(serve(Position.INNER, this::fail))
                .intercept(MetadataUtils.newAttachHeadersInterceptor(headers)));

        assertThatThrownBy(() -> ClientCalls.blockingUnaryCall(channel, TALK, CallOptions.DEFAULT, "?"))
                .hasMessageStartingWith("DEADLINE_EXCEEDED");
        assertThat(handled).hasValue(0);
    }

    @Test
    void quietStreamsAreNeitherAStallNorALoad() throws Exception {
        Channel channel = open(GrpcGuard.channel(InProcessChannelBuilder.forName(serve(
                builder -> GrpcGuard.server(builder.directExecutor(), Position.INNER),
                (question, reply) -> handled.incrementAndGet()))));
        for (int i = 0; i < 1_200; i++) {
            ClientCalls.futureUnaryCall(channel.newCall(TALK, CallOptions.DEFAULT), "?");
            Thread.sleep(i % 400 == 0 ? 200 : 0);
        }

        while (handled.get() < 1_200) {
            Thread.sleep(10);
        }
        assertThat(handled).hasValue(1_200);
    }

    /** Expected to fail: see journal/bugs/clients-grpc-streams-pass-the-bound.md. It passes for as long as the bug shows. */
    @Test
    @Tag("known-issue")
    void streamsStillPileUpAtAPeerThatAnswersNothing() throws IOException {
        Channel channel = open(GrpcGuard.channel(InProcessChannelBuilder.forName(serve(
                        InProcessServerBuilder::directExecutor,
                        (question, reply) -> handled.addAndGet(question.length())))
                .directExecutor()));
        var brief = CallOptions.DEFAULT.withDeadlineAfter(300, TimeUnit.MILLISECONDS);
        var unanswered = IntStream.range(0, 64)
                .mapToObj(i -> ClientCalls.futureUnaryCall(channel.newCall(TALK, brief), ""))
                .toList();
        unanswered.forEach(call -> assertThatThrownBy(call::get).hasCauseInstanceOf(RuntimeException.class));

        for (int i = 0; i < 200; i++) {
            ClientCalls.futureUnaryCall(channel.newCall(TALK, CallOptions.DEFAULT), "?");
        }

        assertThat(handled)
                .as("this known issue seems cured: expect only probes")
                .hasValue(200);
    }

    @Test
    void malformedMetadataIsRefusedByName() throws IOException {
        var headers = new Metadata();
        Wire.set(headers, Fields.ATTEMPT, "soon");
        Channel channel = open(InProcessChannelBuilder.forName(serve(Position.EDGE, this::fail))
                .intercept(MetadataUtils.newAttachHeadersInterceptor(headers)));

        assertThatThrownBy(() -> ask(channel)).hasMessageStartingWith("INVALID_ARGUMENT: Attempt must be");
    }

    @Test
    void aGuardThatOnlyObservesLetsMalformedMetadataIn() throws IOException {
        String server = serve(Position.EDGE.observeOnly(), (question, reply) -> answer(reply, "served"));

        assertThat(ask(sending(server, Fields.ATTEMPT, "soon"))).isEqualTo("served");
    }

    @Test
    void aHandlersOwnPushbackStandsAlsoFromBehindTheEdge() throws IOException {
        ServerCalls.UnaryMethod<String, String> forbidding = (question, reply) -> {
            handled.incrementAndGet();
            var trailers = new Metadata();
            Wire.set(trailers, Wire.PUSHBACK_MS, "-1");
            reply.onError(Status.UNAVAILABLE.asRuntimeException(trailers));
        };
        for (String edge : List.of(
                serve(Position.EDGE, forbidding),
                serve(Position.EDGE, passingErrorsOn(serve(Position.INNER, forbidding))),
                serve(Position.EDGE, passingErrorsOn(serve(Function.identity(), forbidding))))) {
            assertThatThrownBy(() -> ask(open(retrying(edge)))).hasMessageStartingWith("UNAVAILABLE");
            assertThat(handled.getAndSet(0)).isEqualTo(1);
        }
    }

    @Test
    void aGuardsRefusalThatIsPassedOnWithItsTrailersIsStillBooked() throws IOException {
        String inner = serve(Position.INNER, (question, reply) -> {
            if (handled.getAndIncrement() == 0) {
                reply.onError(new UnansweredException(Trouble.OVERLOADED, "no room below", null));
            } else {
                answer(reply, "yes");
            }
        });

        assertThat(ask(open(retrying(serve(Position.EDGE, passingErrorsOn(inner))))))
                .isEqualTo("yes");
    }

    @Test
    void aHandlersPushbackOnTheTrailersOfARefusalFromBelowStands() throws IOException {
        Channel below = open(GrpcGuard.channel(InProcessChannelBuilder.forName(
                serve(Position.INNER, (question, reply) -> reply.onError(Status.UNAVAILABLE.asRuntimeException())))));
        for (String way : List.of("passed on", "under another code", "thrown")) {
            var trailers = new AtomicReference<Metadata>();
            String edge = serve(Position.EDGE, (question, reply) -> {
                handled.incrementAndGet();
                try {
                    answer(reply, ask(below));
                } catch (StatusRuntimeException refusal) {
                    Wire.set(Objects.requireNonNull(refusal.getTrailers()), Wire.PUSHBACK_MS, "-1");
                    switch (way) {
                        case "passed on" -> reply.onError(refusal);
                        case "thrown" -> throw refusal;
                        default -> reply.onError(Status.ABORTED.asRuntimeException(refusal.getTrailers()));
                    }
                }
            });
            Channel device = open(retrying(edge)
                    .intercept(MetadataUtils.newCaptureMetadataInterceptor(new AtomicReference<>(), trailers)));

            assertThatThrownBy(() -> ask(device)).isInstanceOf(StatusRuntimeException.class);
            assertThat(handled.getAndSet(0)).as(way).isEqualTo(1);
            assertThat(Wire.get(Objects.requireNonNull(trailers.get()), Wire.PUSHBACK_MS))
                    .as(way)
                    .isEqualTo("-1");
        }
    }

    @Test
    void workThatAHandlerDetachesHasNoneOfItsDeadline() throws IOException {
        Channel below = open(GrpcGuard.channel(InProcessChannelBuilder.forName(serve(
                Position.INNER,
                (question, reply) -> answer(reply, Context.current().getDeadline() == null ? "free" : "bound")))));
        // As one that authenticates does, it puts the handler back in the context that the call started in.
        var keepingContext = new ServerInterceptor() {
            @Override
            public <Q, A> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
                return Contexts.interceptCall(Context.current(), call, headers, next);
            }
        };
        String edge = serve(
                builder -> GrpcGuard.server(builder.intercept(keepingContext), Position.EDGE), (question, reply) -> {
                    var seen = new CopyOnWriteArrayList<String>();
                    Runnable call = () -> seen.add(ClientCalls.blockingUnaryCall(below, ASK, CallOptions.DEFAULT, "?"));
                    call.run();
                    CompletableFuture.runAsync(Context.current().wrap(call)).join();
                    CompletableFuture.runAsync(Errand.carry(call)).join();
                    Context.current().fork().run(call);
                    CompletableFuture.runAsync(Context.current().fork().wrap(call))
                            .join();
                    Context.ROOT.run(call);
                    answer(reply, String.join(" ", seen));
                });
        String expected = "bound bound bound free free free";

        assertThat(ask(open(InProcessChannelBuilder.forName(edge)))).isEqualTo(expected);
        assertThat(ClientCalls.blockingUnaryCall(
                        sending(edge, Fields.DEADLINE_MS, "30000"), ASK, CallOptions.DEFAULT, "?"))
                .isEqualTo(expected);
    }

    /** grpc-kotlin's handlers are of this kind. */
    @Test
    void aHandlerThatStartsOnItsMessageNeverGetsThatOfARefusedCall() throws Exception {
        var listening = new AtomicBoolean();
        var end = new CompletableFuture<String>();
        String name = InProcessServerBuilder.generateName();
        Server server = GrpcGuard.server(InProcessServerBuilder.forName(name), Position.INNER)
                .addService(ServerServiceDefinition.builder("test")
                        .addMethod(ASK, (call, headers) -> {
                            listening.set(true);
                            Errand errand = Objects.requireNonNull(Errand.current());
                            while (!errand.timeLeft().orElseThrow().isZero()) {
                                LockSupport.parkNanos(1_000_000);
                            }
                            call.request(1);
                            return new ServerCall.Listener<String>() {
                                @Override
                                public void onMessage(String message) {
                                    end.complete("ran");
                                }

                                @Override
                                public void onCancel() {
                                    end.complete("cancelled");
                                }
                            };
                        })
                        .build())
                .build()
                .start();
        cleanUp.add(server::shutdownNow);

        // Until one call is in time for its headers, and late only for its message.
        for (int millis = 50; !listening.get(); millis *= 2) {
            Channel hurried = sending(name, Fields.DEADLINE_MS, Integer.toString(millis));
            assertThatThrownBy(() -> ask(hurried)).hasMessageEndingWith("refused before the handler started");
        }
        assertThat(end.get()).isEqualTo("cancelled");
    }

    @Test
    void aMessageReachesItsHandlerBeforeGrpcClosesIt() throws IOException {
        String name = InProcessServerBuilder.generateName();
        Server server = GrpcGuard.server(InProcessServerBuilder.forName(name), Position.INNER)
                .addService(ServerInterceptors.useInputStreamMessages(ServerServiceDefinition.builder("test")
                        .addMethod(ASK, ServerCalls.asyncUnaryCall((question, reply) -> answer(reply, question + "!")))
                        .build()))
                .build()
                .start();
        cleanUp.add(server::shutdownNow);

        // The in-process transport hands this stream on. Like those of the others, it cannot be read once closed.
        var closable = new MethodDescriptor.Marshaller<String>() {
            @Override
            public InputStream stream(String value) {
                return new BufferedInputStream(new Text().stream(value));
            }

            @Override
            public String parse(InputStream stream) {
                return new Text().parse(stream);
            }
        };

        assertThat(ClientCalls.blockingUnaryCall(
                        open(InProcessChannelBuilder.forName(name)),
                        ASK.toBuilder(closable, closable).build(),
                        CallOptions.DEFAULT,
                        "?"))
                .isEqualTo("?!");
    }

    @Test
    void noHandlerStartsOnceTheCallHasFailedOverItsMessage() throws IOException {
        var auditing = new ServerInterceptor() {
            @Override
            public <Q, A> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
                return new ForwardingServerCallListener.SimpleForwardingServerCallListener<>(
                        next.startCall(call, headers)) {
                    @Override
                    public void onMessage(Q message) {
                        super.onMessage(message);
                        throw new UncheckedIOException(
                                new UnansweredException(Trouble.UNAVAILABLE, "the audit log", null));
                    }
                };
            }
        };
        String server = serve(
                builder -> GrpcGuard.server(builder.directExecutor().intercept(auditing), Position.INNER), this::fail);

        assertThatThrownBy(() -> ask(open(InProcessChannelBuilder.forName(server))))
                .hasMessageStartingWith("UNAVAILABLE");
        assertThat(handled).hasValue(0);
    }

    @Test
    void aCallerWhoHoldsBackTheEndOfItsRequestKeepsNoPlace() throws Exception {
        var inFlight = new InFlight();
        String server = serve(
                builder -> GrpcGuard.server(builder.directExecutor(), Position.INNER, inFlight),
                (question, reply) -> answer(reply, "!"));
        Channel channel = open(InProcessChannelBuilder.forName(server).directExecutor());
        assertThat(ask(channel)).isEqualTo("!");
        var end = new CompletableFuture<Status>();
        ClientCall<String, String> call = channel.newCall(ASK, CallOptions.DEFAULT);
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        end.complete(status);
                    }
                },
                new Metadata());
        call.request(1);

        call.sendMessage("?");
        inFlight.await(0);
        call.halfClose();
        assertThat(end.get().getCode()).isEqualTo(Status.Code.OK);
    }

    @Test
    void aStreamThatOpenedOnARetryMarksNothingAfterItsFirstReply() throws Exception {
        String last = serve(Position.INNER, (question, reply) -> {
            if (handled.get() == 0) {
                fail(question, reply);
            } else {
                answer(
                        reply,
                        "retry " + Objects.requireNonNull(Errand.current()).retry());
            }
        });
        Channel below = open(GrpcGuard.channel(InProcessChannelBuilder.forName(last)));
        Channel edge = open(retrying(serve(Position.EDGE, (question, reply) -> reply.onNext(ask(below)))));
        var replies = new LinkedBlockingQueue<String>();
        StreamObserver<String> stream = ClientCalls.asyncBidiStreamingCall(
                edge.newCall(TALK, CallOptions.DEFAULT), eachMessage((message, unused) -> replies.add(message), null));

        stream.onNext("?");
        assertThat(replies.take()).isEqualTo("retry true");
        stream.onNext("?");
        assertThat(replies.take()).isEqualTo("retry false");
    }

    /** The in-process transport has no limit on messages. The status is that of the others for one that is too large. */
    @Test
    void anExhaustedResourceThatNoGuardReportedIsNotRetried() throws IOException {
        String below = serve(Function.identity(), (question, reply) -> {
            handled.incrementAndGet();
            reply.onError(Status.RESOURCE_EXHAUSTED
                    .withDescription("gRPC message exceeds maximum size")
                    .asRuntimeException());
        });
        for (var handler : List.of(relayTo(below), passingErrorsOn(below))) {
            assertThatThrownBy(() -> ask(open(retrying(serve(Position.EDGE, handler)))));
            assertThat(handled.getAndSet(0)).isEqualTo(1);
        }
    }

    @Test
    void placesComeBackThoughFullExecutorsDropEveryClosingCallback() throws IOException {
        var full = new AtomicBoolean();
        Executor dropping = task -> {
            if (!full.get()) {
                task.run();
            }
        };
        var inFlight = new InFlight();
        String server = serve(
                builder -> GrpcGuard.server(builder.executor(dropping), Position.INNER, inFlight),
                (question, reply) -> {});
        Channel channel = open(GrpcGuard.channel(
                InProcessChannelBuilder.forName(server).executor(dropping).offloadExecutor(Runnable::run), inFlight));
        var call = ClientCalls.futureUnaryCall(channel.newCall(ASK, CallOptions.DEFAULT), "?");
        inFlight.await(2);

        full.set(true);
        call.cancel(true);

        inFlight.await(0);
    }

    @Test
    void aForkIsOnNoErrandWhereverItIsMade() throws IOException {
        String edge = serve(Position.EDGE, (question, reply) -> {
            var seen = new CopyOnWriteArrayList<String>();
            // This is where other guarded clients, and Errand.carry, look.
            Runnable look = () -> seen.add(Errand.current() == null ? "free" : "bound");
            Runnable hereAndForked = () -> {
                look.run();
                Context.current().fork().run(look);
                Context.current()
                        .fork()
                        .run(() ->
                                CompletableFuture.runAsync(Errand.carry(look)).join());
            };
            hereAndForked.run();
            CompletableFuture.runAsync(Errand.carry(hereAndForked)).join();
            Context.current().withValue(Context.key("user"), "u").run(look);
            answer(reply, String.join(" ", seen));
        });

        assertThat(ask(open(InProcessChannelBuilder.forName(edge)))).isEqualTo("bound free free bound free free bound");
    }

    @Test
    void anInterceptorsOwnTimeIsNoQueue() throws IOException {
        var tookNanos = new AtomicLong();
        var slow = new ServerInterceptor() {
            @Override
            public <Q, A> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
                long began = System.nanoTime();
                new CompletableFuture<String>()
                        .completeOnTimeout("", 1, TimeUnit.SECONDS)
                        .join();
                tookNanos.set(System.nanoTime() - began);
                return next.startCall(call, headers);
            }
        };
        String server = serve(
                builder -> GrpcGuard.server(builder, Position.INNER).intercept(slow),
                (question, reply) -> answer(reply, "yes"));
        var trailers = new AtomicReference<Metadata>();
        Channel channel = open(InProcessChannelBuilder.forName(server)
                .intercept(MetadataUtils.newCaptureMetadataInterceptor(new AtomicReference<>(), trailers)));

        long began = System.nanoTime();
        ask(channel);
        long elsewhereNanos = System.nanoTime() - began - tookNanos.get();

        String queued = Wire.get(Objects.requireNonNull(trailers.get()), Fields.QUEUED_US);
        assertThat(Long.parseLong(queued)).isLessThanOrEqualTo(elsewhereNanos / 1000);
    }

    @Test
    void aCallThatAnInterceptorStartsOutsideItsContextKeepsItsDeadline() throws IOException {
        var elsewhere = new ServerInterceptor() {
            @Override
            public <Q, A> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
                return CompletableFuture.supplyAsync(
                                () -> next.startCall(call, headers), task -> new Thread(task).start())
                        .join();
            }
        };
        String server = serve(
                builder -> GrpcGuard.server(builder, Position.INNER).intercept(elsewhere),
                (question, reply) -> answer(
                        reply,
                        Objects.requireNonNull(Errand.current()).timeLeft().isPresent() ? "bound" : "free"));

        assertThat(ask(open(InProcessChannelBuilder.forName(server)))).isEqualTo("bound");
    }

    /** So does an interceptor that queues calls, and starts the next one where the last one ends. */
    @Test
    void aCallThatIsStartedInAnothersContextKeepsItsOwnTime() throws IOException {
        var first = new AtomicReference<Context>();
        var inTheFirsts = new ServerInterceptor() {
            @Override
            public <Q, A> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
                first.compareAndSet(null, Context.current());
                return Contexts.interceptCall(first.get(), call, headers, next);
            }
        };
        String server = serve(
                builder -> GrpcGuard.server(builder, Position.INNER).intercept(inTheFirsts),
                (question, reply) -> answer(
                        reply,
                        Objects.requireNonNull(Errand.current())
                                        .timeLeft()
                                        .orElseThrow()
                                        .toMinutes() + " minutes"));
        Channel channel = open(InProcessChannelBuilder.forName(server));
        CallOptions patient = CallOptions.DEFAULT.withDeadlineAfter(630, TimeUnit.SECONDS);

        assertThat(ClientCalls.blockingUnaryCall(channel, ASK, patient, "?")).isEqualTo("10 minutes");
        assertThat(ask(channel)).isEqualTo("0 minutes");
    }

    @Test
    void aHandlerThatThrowsAnErrorGivesItsPlaceBack() throws IOException {
        var inFlight = new InFlight();
        String server = serve(builder -> GrpcGuard.server(builder, Position.INNER, inFlight), (question, reply) -> {
            throw new AssertionError("a bug, thrown on purpose");
        });

        assertThatThrownBy(() -> ask(open(InProcessChannelBuilder.forName(server))))
                .hasMessageStartingWith("UNKNOWN");
        inFlight.await(0);
    }

    @Test
    void anInterceptorBehindTheGuardWorksOnTheErrandAndNotForAnExpiredCall() throws IOException {
        List<Boolean> retries = new CopyOnWriteArrayList<>();
        String inner = serveBehind(
                Position.INNER,
                () -> retries.add(Objects.requireNonNull(Errand.current()).retry()));

        assertThatThrownBy(() -> ask(sending(inner, Fields.DEADLINE_MS, "0")))
                .hasMessageStartingWith("DEADLINE_EXCEEDED");
        assertThat(retries).isEmpty();
        assertThatThrownBy(() -> ask(sending(inner, "Attempt", "2"))).isInstanceOf(StatusRuntimeException.class);
        assertThat(retries).containsExactly(true);
    }

    @Test
    void aRefusalThatEscapesAnInterceptorBehindTheGuardGetsAPushback() throws IOException {
        String edge = serveBehind(Position.EDGE, () -> {
            throw new UncheckedIOException(new UnansweredException(Trouble.UNAVAILABLE, "stalled", null));
        });

        assertThatThrownBy(() -> ask(open(InProcessChannelBuilder.forName(edge))))
                .isInstanceOfSatisfying(
                        StatusRuntimeException.class,
                        refusal -> assertThat(Wire.get(Objects.requireNonNull(refusal.getTrailers()), Wire.PUSHBACK_MS))
                                .isNotNull());
        assertThat(handled).hasValue(0);
    }

    @Test
    void namesThatCallersMakeUpShareADoorAndARoute() throws IOException {
        var doors = new InFlight();
        var routes = new InFlight();
        var anyMethod = new HandlerRegistry() {
            @Override
            public ServerMethodDefinition<?, ?> lookupMethod(String name, @Nullable String authority) {
                return ServerMethodDefinition.create(
                        named(name), ServerCalls.asyncUnaryCall((question, reply) -> answer(reply, name)));
            }
        };
        String proxy = serve(
                builder -> GrpcGuard.server(
                        builder.fallbackHandlerRegistry(anyMethod), Position.EDGE.observeOnly(), doors),
                this::fail);
        Channel plain = open(InProcessChannelBuilder.forName(proxy));
        Channel guarded = open(GrpcGuard.channel(InProcessChannelBuilder.forName(proxy), routes));

        for (int i = 0; i < 100; i++) {
            assertThat(ClientCalls.blockingUnaryCall(plain, named("any/" + i), CallOptions.DEFAULT, "?"))
                    .isEqualTo("any/" + i);
        }
        IntStream.range(0, 1100).forEach(i -> guarded.newCall(named("any/" + i), CallOptions.DEFAULT));

        assertThat(doors.gauges).hasSize(64 + 1);
        assertThat(routes.gauges).hasSize(1024 + 1);
        ClientCalls.blockingUnaryCall(plain, named("generated/Ask"), CallOptions.DEFAULT, "?");
        assertThat(doors.gauges).hasSize(64 + 2);
    }

    private static MethodDescriptor<String, String> named(String name) {
        return ASK.toBuilder()
                .setFullMethodName(name)
                .setSampledToLocalTracing(name.startsWith("generated/"))
                .build();
    }

    /** A server with an interceptor behind its guard, which does this over the headers. */
    private String serveBehind(Position position, Runnable work) throws IOException {
        var interceptor = new ServerInterceptor() {
            @Override
            public <Q, A> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
                work.run();
                return next.startCall(call, headers);
            }
        };
        return serve(builder -> GrpcGuard.server(builder.intercept(interceptor), position), this::fail);
    }

    private ServerCalls.UnaryMethod<String, String> passingErrorsOn(String server) {
        Channel next = open(GrpcGuard.channel(InProcessChannelBuilder.forName(server)));
        return (question, reply) -> ClientCalls.asyncUnaryCall(next.newCall(ASK, CallOptions.DEFAULT), question, reply);
    }

    private void fail(String unusedQuestion, StreamObserver<String> reply) {
        handled.incrementAndGet();
        reply.onError(Status.UNAVAILABLE.asRuntimeException());
    }

    private static void answer(StreamObserver<String> reply, String answer) {
        reply.onNext(answer);
        reply.onCompleted();
    }

    private ServerCalls.UnaryMethod<String, String> relayTo(String server) {
        Channel next = open(GrpcGuard.channel(InProcessChannelBuilder.forName(server)));
        return (question, reply) ->
                answer(reply, ClientCalls.blockingUnaryCall(next, ASK, CallOptions.DEFAULT, question));
    }

    private static String ask(Channel channel) {
        return ClientCalls.blockingUnaryCall(
                channel, ASK, CallOptions.DEFAULT.withDeadlineAfter(30, TimeUnit.SECONDS), "?");
    }

    private static InProcessChannelBuilder retrying(String server) {
        return InProcessChannelBuilder.forName(server)
                .defaultServiceConfig(RETRYING)
                .enableRetry();
    }

    private Channel sending(String server, String header, String value) {
        var headers = new Metadata();
        Wire.set(headers, header, value);
        return open(
                InProcessChannelBuilder.forName(server).intercept(MetadataUtils.newAttachHeadersInterceptor(headers)));
    }

    private Channel open(InProcessChannelBuilder builder) {
        ManagedChannel channel = builder.build();
        cleanUp.add(channel::shutdownNow);
        return channel;
    }

    private String serve(Position position, ServerCalls.UnaryMethod<String, String> handler) throws IOException {
        return serve(builder -> GrpcGuard.server(builder, position), handler);
    }

    private String serve(
            Function<InProcessServerBuilder, InProcessServerBuilder> setUp,
            ServerCalls.UnaryMethod<String, String> handler)
            throws IOException {
        String name = InProcessServerBuilder.generateName();
        Server server = setUp.apply(InProcessServerBuilder.forName(name))
                .addService(ServerServiceDefinition.builder("test")
                        .addMethod(ASK, ServerCalls.asyncUnaryCall(handler))
                        .addMethod(TALK, ServerCalls.asyncBidiStreamingCall(reply -> eachMessage(handler, reply)))
                        .build())
                .build()
                .start();
        cleanUp.add(server::shutdownNow);
        return name;
    }

    private static StreamObserver<String> eachMessage(
            ServerCalls.UnaryMethod<String, String> handler, @Nullable StreamObserver<String> reply) {
        return new StreamObserver<>() {
            @Override
            public void onNext(String message) {
                handler.invoke(message, reply);
            }

            @Override
            public void onError(Throwable cause) {}

            @Override
            public void onCompleted() {}
        };
    }

    private static final class Text implements MethodDescriptor.Marshaller<String> {
        @Override
        public InputStream stream(String value) {
            return new ByteArrayInputStream(value.getBytes(StandardCharsets.UTF_8));
        }

        @Override
        public String parse(InputStream stream) {
            try {
                return new String(stream.readAllBytes(), StandardCharsets.UTF_8);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** The places taken at all doors and routes. */
    private static final class InFlight implements Meters {
        private final List<DoubleSupplier> gauges = new CopyOnWriteArrayList<>();

        @Override
        public Runnable counter(String name, Map<String, String> tags) {
            return () -> {};
        }

        @Override
        public void gauge(String name, Map<String, String> tags, DoubleSupplier value) {
            if (name.endsWith("in.flight")) {
                gauges.add(value);
            }
        }

        void await(int places) {
            while (gauges.stream().mapToDouble(DoubleSupplier::getAsDouble).sum() != places) {
                assertThat(Thread.interrupted())
                        .as("timed out waiting for %d places", places)
                        .isFalse();
                LockSupport.parkNanos(1_000_000);
            }
        }
    }
}
