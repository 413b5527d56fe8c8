package dev.tallowpay.rpc;

import static dev.tallowpay.rpc.TestCluster.call;
import static dev.tallowpay.rpc.TestCluster.context;
import static dev.tallowpay.rpc.TestCluster.serve;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import dev.tallowpay.overload.Deadline;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RpcNodeTest {
    private static final Service ECHO = (call, done) -> done.accept(new Reply.Answer(call.body()));

    private final TestCluster cluster = new TestCluster();
    private final RpcNode gateway = cluster.start(Tier.GATEWAY, 0);

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void carriesALargeCallAndItsContextAndNeverLengthensTheDeadline() {
        List<CallContext> seen = new CopyOnWriteArrayList<>();
        serve(cluster.start(Tier.PRICING, 0), (call, done) -> {
            seen.add(call.context());
            ECHO.call(call, done);
        });
        awaitAnswer();
        byte[] body = new byte[3 << 20];
        new SplittableRandom(1).nextBytes(body);
        CallContext sent = context(gateway, Duration.ofSeconds(10));

        assertThat(((Reply.Answer) call(gateway, sent, body)).body()).isEqualTo(body);
        assertThat(seen.getLast().trace()).isEqualTo(sent.trace());
        assertThat(seen.getLast().deadline().nanos())
                .isLessThanOrEqualTo(sent.deadline().nanos());
    }

    @Test
    void aCallThatExpiresInAPausedNodesSocketIsUnknownAndNeverStarts() {
        var started = new AtomicInteger();
        RpcNode pricing = serve(cluster.start(Tier.PRICING, 0), (call, done) -> {
            started.addAndGet(call.body().length);
            ECHO.call(call, done);
        });
        awaitAnswer();
        var paused = new CompletableFuture<Boolean>();
        var resume = new CompletableFuture<Boolean>();
        pricing.loop().execute(() -> {
            paused.complete(true);
            resume.join();
        });
        paused.join();

        Reply reply = call(gateway, context(gateway, Duration.ofMillis(500)), new byte[1]);
        resume.complete(true);
        awaitAnswer();

        assertThat(reply).isEqualTo(new Reply.Unknown(Cause.EXPIRED));
        assertThat(started).hasValue(0);
    }

    @Test
    void aNewRouteHoldsNoCallForLinksThatHaveFailed() {
        assertThat(call(gateway)).isEqualTo(new Reply.Refused(Cause.UNAVAILABLE));
        var quote = CallContext.of(Flow.QUOTE, Deadline.after(Duration.ofSeconds(10), gateway.loop()), new Trace(1, 2));

        List<Reply> atOnce = CompletableFuture.supplyAsync(
                        () -> {
                            List<Reply> replies = new ArrayList<>();
                            gateway.dependency(Tier.PRICING).call(new Call(quote, 0, new byte[0]), replies::add);
                            return List.copyOf(replies);
                        },
                        gateway.loop())
                .join();

        assertThat(atOnce).containsExactly(new Reply.Refused(Cause.UNAVAILABLE));
    }

    @Test
    void aCallWaitsAMomentForTheHeirOfAPeerThatStandsDown() {
        RpcNode pricing = cluster.start(Tier.PRICING, 0);
        serve(pricing, (call, done) -> {
            pricing.advertise(call.body().length > 0 ? Standing.STANDBY : Standing.SERVING);
            ECHO.call(call, done);
        });
        awaitAnswer();
        Service route = CompletableFuture.supplyAsync(() -> gateway.dependency(Tier.PRICING), gateway.loop())
                .join();
        var second = new CompletableFuture<Reply>();
        var waited = new CompletableFuture<Boolean>();

        // The notice comes just ahead of the first call's answer.
        gateway.loop()
                .execute(() -> route.call(new Call(context(gateway, Duration.ofSeconds(10)), 0, new byte[1]), _ -> {
                    route.call(new Call(context(gateway, Duration.ofSeconds(10)), 0, new byte[0]), second::complete);
                    waited.complete(!second.isDone());
                }));

        assertThat(waited.join()).isTrue();
        assertThat(second.join()).as("with no heir").isEqualTo(new Reply.Refused(Cause.UNAVAILABLE));
    }

    @Test
    void aCallThatItIsTooLateToRefuseWaitsForAnotherChance() {
        var starts = new AtomicInteger();
        serve(cluster.start(Tier.PRICING, 0), (call, done) -> {
            boolean closed = call.body().length > 0 && starts.incrementAndGet() < 3;
            done.accept(closed ? new Reply.Refused(Cause.STALLED) : new Reply.Answer(call.body()));
        });
        awaitAnswer();

        assertThat(call(gateway, context(gateway, Duration.ofSeconds(10)), new byte[1]))
                .isEqualTo(new Reply.Refused(Cause.STALLED));
        assertThat(call(gateway, accepted(Duration.ofSeconds(10)), new byte[1])).isInstanceOf(Reply.Answer.class);
        assertThat(starts).hasValue(3);
    }

    @Test
    void aCallThatGetsNoOtherChanceTimesOut() {
        serve(
                cluster.start(Tier.PRICING, 0),
                (call, done) -> done.accept(
                        call.body().length > 0 ? new Reply.Refused(Cause.STALLED) : new Reply.Answer(call.body())));
        awaitAnswer();

        assertThat(call(gateway, accepted(Duration.ofMillis(300)), new byte[1]))
                .isEqualTo(new Reply.Unknown(Cause.EXPIRED));
    }

    @Test
    void aCallThatWasSentOnIsNeverStartedAgain() {
        var sent = new AtomicInteger();
        RpcNode pricing = cluster.start(Tier.PRICING, 0);
        serve(pricing, (call, done) -> pricing.dependency(Tier.LEDGER).call(call, done));
        var ledger = cluster.start(Tier.LEDGER, 0);
        serve(ledger, (call, done) -> {
            sent.addAndGet(call.body().length);
            // As if it had come from further down.
            call.context().feedback().sentOn();
            done.accept(call.body().length > 0 ? new Reply.Refused(Cause.UNFAIR) : new Reply.Answer(call.body()));
        });
        awaitAnswer();

        assertThat(call(gateway, accepted(Duration.ofSeconds(10)), new byte[1]))
                .isEqualTo(new Reply.Refused(Cause.UNFAIR));
        assertThat(sent).hasValue(1);
    }

    /** A call whose time for a quick refusal is over. */
    private CallContext accepted(Duration budget) {
        CallContext fresh = context(gateway, budget);
        var over = new Deadline(gateway.loop().nanos());
        return new CallContext(
                fresh.flow(),
                fresh.deadline(),
                over,
                fresh.trace(),
                false,
                false,
                fresh.feedback(),
                fresh.claim(),
                fresh.tokenKey());
    }

    @Test
    void aCallSurvivesAPauseThatWasLongEnoughForASecondDial() {
        RpcNode pricing = cluster.start(Tier.PRICING, 0);
        serve(
                pricing,
                (call, done) ->
                        pricing.loop().after(Duration.ofMillis(call.body().length), () -> ECHO.call(call, done)));
        awaitAnswer();

        for (int i = 0; i < 3; i++) {
            pricing.loop()
                    .execute(() -> LockSupport.parkNanos(Duration.ofMillis(800).toNanos()));
            assertThat(call(gateway, context(gateway, Duration.ofSeconds(10)), new byte[30]))
                    .isInstanceOf(Reply.Answer.class);
        }
    }

    @Test
    void answersDoNotPileUpForACallerThatHasStoppedReading() {
        int calls = 100;
        var served = new CountDownLatch(calls);
        serve(cluster.start(Tier.PRICING, 0), (call, done) -> {
            done.accept(new Reply.Answer(new byte[call.body().length << 20]));
            if (call.body().length > 0) {
                served.countDown();
            }
        });
        awaitAnswer();
        List<Reply> replies = new CopyOnWriteArrayList<>();
        var resume = new CompletableFuture<Boolean>();
        gateway.loop().execute(() -> {
            // Background calls, which no door sheds for having waited.
            var context =
                    CallContext.of(Flow.SETTLEMENT, Deadline.after(Duration.ofSeconds(30), gateway.loop()), Trace.NONE);
            for (int i = 0; i < calls; i++) {
                gateway.dependency(Tier.PRICING).call(new Call(context, 0, new byte[1]), replies::add);
            }
            gateway.loop().atEndOfTurn(resume::join);
        });
        await().until(() -> served.getCount() == 0);
        resume.complete(true);
        await().until(() -> replies.size() == calls);

        assertThat(replies)
                .filteredOn(new Reply.Unknown(Cause.OVERLOADED)::equals)
                .hasSizeBetween(calls / 2, calls - 1);
    }

    @Test
    void aLostConnectionEndsItsCallsAsUnknownAndARestartedPeerIsFoundAgain() {
        RpcNode pricing = cluster.start(Tier.PRICING, 0);
        serve(pricing, (call, done) -> {
            if (call.body().length == 0) {
                ECHO.call(call, done);
            } else {
                pricing.close();
            }
        });
        awaitAnswer();
        assertThat(call(gateway, context(gateway, Duration.ofSeconds(10)), new byte[1]))
                .isEqualTo(new Reply.Unknown(Cause.UNAVAILABLE));
        assertThat(call(gateway)).isInstanceOf(Reply.Refused.class);
        pricing.close();
        serve(cluster.start(Tier.PRICING, 0), ECHO);
        awaitAnswer();
    }

    @Test
    void theLeastAllowanceOnThePathComesBack() {
        RpcNode pricing = cluster.start(Tier.PRICING, 0);
        serve(pricing, (call, done) -> pricing.dependency(Tier.LEDGER).call(call, done));
        serve(cluster.start(Tier.LEDGER, 0, TestCluster.SECRET, 0.05), ECHO);
        awaitAnswer();
        CallContext context = context(gateway, Duration.ofSeconds(10));
        call(gateway, context, new byte[0]);
        assertThat(context.feedback().retryShare()).isCloseTo(0.05, within(1e-6));
    }

    @Test
    void aTierEnforcesItsOwnShareOnRetries() {
        serve(cluster.start(Tier.PRICING, 0), ECHO);
        awaitAnswer();
        List<Reply> replies = IntStream.range(0, 500)
                .mapToObj(i ->
                        call(gateway, context(gateway, Duration.ofSeconds(10)).asRetry(), new byte[0]))
                .toList();
        assertThat(replies)
                .filteredOn(new Reply.Refused(Cause.RETRY_BUDGET)::equals)
                .hasSizeGreaterThan(400);
    }

    @Test
    void trafficLeavesANodeThatFailsOneCallInThirty() {
        var reached = new AtomicInteger();
        serve(
                cluster.start(Tier.PRICING, 0),
                (call, done) -> done.accept(
                        reached.incrementAndGet() % 30 == 0
                                ? new Reply.Refused(Cause.UNAVAILABLE)
                                : new Reply.Answer(new byte[0])));
        serve(cluster.start(Tier.PRICING, 1), ECHO);
        serve(cluster.start(Tier.PRICING, 2), ECHO);
        awaitAnswer();

        await().atMost(Duration.ofMinutes(1)).until(() -> {
            int before = reached.get();
            long until = System.nanoTime() + Duration.ofMillis(1_500).toNanos();
            int calls = 0;
            for (; System.nanoTime() - until < 0; calls++) {
                call(gateway);
            }
            return calls > 100 && before > 0 && reached.get() == before;
        });
    }

    @Test
    void aCallThatASilentPeerHoldsEndsBeforeItsDeadlineOnceAnotherAnswers() {
        var stuck = new CountDownLatch(1);
        var released = new CompletableFuture<Void>();
        for (int index = 0; index < 3; index++) {
            serve(cluster.start(Tier.PRICING, index), (call, done) -> {
                if (call.body().length > 0) {
                    stuck.countDown();
                    released.join();
                }
                ECHO.call(call, done);
            });
        }
        awaitAnswer();

        try {
            var held = CompletableFuture.supplyAsync(
                    () -> call(gateway, context(gateway, Duration.ofMinutes(5)), new byte[1]));
            await().until(() -> stuck.getCount() == 0);
            await().atMost(Duration.ofSeconds(25)).until(() -> {
                call(gateway, context(gateway, Duration.ofSeconds(1)), new byte[0]);
                return held.isDone();
            });
            assertThat(held.join()).isEqualTo(new Reply.Unknown(Cause.UNAVAILABLE));
        } finally {
            released.complete(null);
        }
    }

    @Test
    void trafficLeavesANodeThatFailsFastAndReturnsWhenItHeals() {
        var sick = new AtomicInteger(1);
        var reached = new AtomicInteger();
        serve(cluster.start(Tier.PRICING, 0), (call, done) -> {
            reached.incrementAndGet();
            done.accept(sick.get() == 1 ? new Reply.Refused(Cause.UNAVAILABLE) : new Reply.Answer(new byte[0]));
        });
        serve(cluster.start(Tier.PRICING, 1), ECHO);
        serve(cluster.start(Tier.PRICING, 2), ECHO);
        awaitAnswer();
        IntStream.range(0, 3000).forEach(i -> call(gateway));
        assertThat(reached.get()).as("a fair share would be 1000").isLessThan(150);

        sick.set(0);
        await().until(() -> {
            reached.set(0);
            IntStream.range(0, 300).forEach(i -> call(gateway));
            return reached.get() > 70;
        });
    }

    @Test
    void aNewPeerGetsNoSecondCallBeforeItHasAnsweredWhileItsNeighboursHaveRoom() {
        serve(cluster.start(Tier.PRICING, 1), ECHO);
        serve(cluster.start(Tier.PRICING, 2), ECHO);
        awaitAnswer();
        var reached = new AtomicInteger();
        // It answers pings, so only its unanswered call tells against it.
        serve(cluster.start(Tier.PRICING, 0), (_, _) -> reached.incrementAndGet());
        Runnable callOnce = () -> {
            var reply = new CompletableFuture<Reply>();
            Call call = new Call(context(gateway, Duration.ofMinutes(1)), 0, new byte[0]);
            int before = reached.get();
            gateway.loop().execute(() -> gateway.dependency(Tier.PRICING).call(call, reply::complete));
            await().pollInSameThread()
                    .pollInterval(Duration.ofNanos(1_000))
                    .until(() -> reply.isDone() || reached.get() > before);
        };
        await().until(() -> {
            callOnce.run();
            return reached.get() > 0;
        });

        IntStream.range(0, 300).forEach(_ -> callOnce.run());

        assertThat(reached).hasValue(1);
    }

    @Test
    void aNodeWithAnotherSecretIsNotCalled() {
        byte[] other = new byte[32];
        other[0] = 1;
        serve(cluster.start(Tier.PRICING, 0, other, 0.1), ECHO);
        assertThat(call(gateway)).isEqualTo(new Reply.Refused(Cause.UNAVAILABLE));
    }

    @Test
    void garbageClosesItsOwnConnectionAndNothingElse() throws IOException {
        InetSocketAddress address =
                serve(cluster.start(Tier.PRICING, 0), ECHO).self().address();
        var random = new SplittableRandom(9);
        for (int i = 0; i < 200; i++) {
            byte[] frames = new byte[256];
            random.nextBytes(frames);
            System.arraycopy(
                    new byte[] {0, 0, 0, (byte) random.nextInt(1, 100), (byte) random.nextInt(10)}, 0, frames, 0, 5);
            try (var socket = new Socket(address.getAddress(), address.getPort())) {
                socket.setSoTimeout(10_000);
                socket.getOutputStream().write(frames);
                assertThat(socket.getInputStream().readAllBytes()).isEmpty();
            } catch (SocketException reset) {
                assertThat(reset).hasMessageContaining("reset");
            }
        }
        awaitAnswer();
    }

    private void awaitAnswer() {
        await().until(() -> call(gateway) instanceof Reply.Answer);
    }
}
