package dev.tallowpay.tiers;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.KeyState;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Applied;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Decision;
import dev.tallowpay.store.api.v4.Query;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** A top-up that is answered can be spent. */
class TopUpTest {
    private static final long AMOUNT = 500;
    private static final long FUNDED = World.OPENING_CREDIT + AMOUNT;

    @Test
    void theCheckoutThatFollowsIsPaidAndNeitherWaitsForARelaysTurn() throws IOException {
        try (World world = new World(1, 1, 6, 3)) {
            world.ask(Calls.setPrice("merchant:m", "p", "tea", FUNDED));
            world.time.pass(Duration.ofSeconds(1));
            for (int i = 0; i < 60; i++) {
                String shopper = "shopper:s" + i;
                long sentAt = world.time.elapsedMillis();

                assertThat(World.answer(topUp(world, "operator:o", "t" + i, shopper))
                                .hasToppedUp())
                        .isTrue();

                assertThat(world.time.elapsedMillis() - sentAt)
                        .as("simulated ms")
                        .isLessThan(60);
                assertThat(world.ask(Calls.checkout(shopper, "k", "merchant:m", "tea", 1, FUNDED))
                                .hasReceipt())
                        .isTrue();
            }
        }
    }

    @Test
    void whileTheShoppersShardStallsEveryAttemptIsUnknownAndTheKeyIsApplied() throws IOException {
        try (World world = new World(1, 1, 2, 3)) {
            String operator = world.subjectOn(0, "operator:o");
            String shopper = world.subjectOn(1, "shopper:s");
            world.shardOf(shopper).freeze();

            assertThat(topUp(world, operator, "k", shopper)).isInstanceOf(Reply.Unknown.class);
            assertThat(topUp(world, operator, "k", shopper)).isInstanceOf(Reply.Unknown.class);
            assertThat(topUp(world, operator, "other", world.subjectOn(2, "shopper:s")))
                    .isInstanceOf(Reply.Answer.class);
            assertThat(world.ask(Calls.lookUp(operator, "k")).getKeyState()).isEqualTo(KeyState.KEY_STATE_APPLIED);
            Response closed = world.ask(Calls.close(operator, "k"));
            assertThat(closed.getKeyState()).isEqualTo(KeyState.KEY_STATE_APPLIED);

            world.shardOf(shopper).thaw();
            Response replay = World.answer(topUp(world, operator, "k", shopper));
            assertThat(replay.getReplayed()).isTrue();
            assertThat(replay.getRequestId()).isEqualTo(closed.getRequestId());
            assertThat(world.balance(shopper)).isEqualTo(FUNDED);
        }
    }

    @Test
    void aReplayWaitsForACreditThatTheOperatorLeftBehindInAMove() throws IOException {
        try (World world = new World(1, 1, 2, 2)) {
            String operator = world.subjectOn(0, "operator:o");
            String shopper = world.subjectOn(1, "shopper:s");
            world.addShard();
            world.time.pass(Duration.ofSeconds(1));
            world.shardOf(shopper).freeze();
            assertThat(topUp(world, operator, "k", shopper)).isInstanceOf(Reply.Unknown.class);
            world.move(operator, 2);
            world.time.pass(Duration.ofSeconds(3));
            assertThat(world.ask(Calls.lookUp(operator, "k")).getKeyState()).isEqualTo(KeyState.KEY_STATE_APPLIED);
            assertThat(world.holderOf(operator)).isEqualTo(2);

            world.shards.getFirst().host.freeze();
            // Deliveries that are on their way expire meanwhile.
            world.time.pass(Duration.ofSeconds(2));
            world.shardOf(shopper).thaw();
            assertThat(topUp(world, operator, "k", shopper)).isInstanceOf(Reply.Unknown.class);

            world.shards.getFirst().host.thaw();
            assertThat(World.answer(topUp(world, operator, "k", shopper)).getReplayed())
                    .isTrue();
        }
    }

    @Test
    void aTopUpOfAnEarlierReleaseIsStillReplayed() throws IOException {
        try (World world = new World(1, 1, 1, 2)) {
            String operator = world.subjectOn(0, "operator:o");
            String shopper = world.subjectOn(1, "shopper:s");
            Reply converted = Reply.Answer.of(Answer.newBuilder()
                    .setDecision(Decision.newBuilder()
                            .setReplayed(true)
                            .setRequestId(Names.text("first"))
                            .setApplied(Applied.getDefaultInstance()))
                    .build());
            Service store = requireNonNull(world.shardOf(operator).handler);
            world.shardOf(operator).handler = (call, done) -> {
                if (call.context().flow() == Flow.PAYMENT) {
                    done.accept(converted);
                } else {
                    store.call(call, done);
                }
            };
            world.shardOf(shopper).freeze();

            assertThat(World.answer(topUp(world, operator, "k", shopper)).getRequestId())
                    .isEqualTo("first");
        }
    }

    @Test
    void topUpsThatWaitTogetherShareTheirTrips() throws IOException {
        try (World world = new World(1, 1, 1, 2)) {
            String operator = world.subjectOn(0, "operator:o");
            String shopper = world.subjectOn(1, "shopper:s");
            List<Reply> replies = new ArrayList<>();
            for (int i = 0; i < 500; i++) {
                world.sendAndAwaitCredit(0, Calls.topUp(operator, "k" + i, shopper, 1), World.BUDGET, replies::add);
            }
            world.time.runUntil(() -> replies.size() == 500);

            assertThat(replies).hasOnlyElementsOfType(Reply.Answer.class);
            assertThat(world.served(Command.KindCase.DELIVER)).isLessThan(5);
            assertThat(world.served(Query.KindCase.FIND_CREDIT)).isEqualTo(500);
        }
    }

    @Property(tries = 2, seed = "1", shrinking = ShrinkingMode.OFF)
    void noAnswerComesBeforeItsCreditWhileMessagesAreLostAndPartiesMove(@ForAll long seed) throws IOException {
        try (World world = new World(seed, 2, 3, 2)) {
            world.network.loss = 0.02;
            world.network.stragglers = 0.05;
            List<String> answered = new ArrayList<>();
            for (int step = 0; step < 400; step++) {
                if (step % 150 == 0) {
                    world.addShard();
                }
                String operator = "operator:o" + step % 20;
                String shopper = "shopper:s" + step;
                world.move(world.random.nextBoolean() ? operator : shopper, world.shards.size() - 1);
                insist(world, Calls.topUp(operator, "k" + step, shopper, AMOUNT), () -> {
                    // No shard has the account open in the moment of its handover.
                    assertThat(world.shards.stream()
                                    .flatMap(shard -> shard.balanceOf(shopper).stream())
                                    .toList())
                            .as(shopper)
                            .isSubsetOf(FUNDED);
                    answered.add(shopper);
                });
                if (world.random.nextInt(50) == 0) {
                    world.restartLedger(world.random.nextInt(3));
                }
                world.time.pass(Duration.ofMillis(world.random.nextInt(60)));
            }
            world.network.loss = 0;
            world.network.stragglers = 0;
            world.time.pass(Duration.ofSeconds(8));

            assertThat(answered).hasSize(400);
        }
    }

    private static void insist(World world, Request.Builder request, Runnable answered) {
        world.sendAndAwaitCredit(world.random.nextInt(2), request, World.BUDGET, reply -> {
            if (reply instanceof Reply.Answer) {
                answered.run();
            } else {
                insist(world, request, answered);
            }
        });
    }

    private static Reply topUp(World world, String operator, String key, String shopper) {
        return world.attemptAndAwaitCredit(Calls.topUp(operator, key, shopper, AMOUNT));
    }
}
