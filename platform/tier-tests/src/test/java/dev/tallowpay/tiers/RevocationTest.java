package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.KeyState;
import dev.tallowpay.domain.RevocationCopy;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.v4.Query;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** From an operator's write to every gateway's copy. */
class RevocationTest {
    private static final Duration PROMISE = Duration.ofSeconds(2);
    private static final String OPERATOR = "operator:o";

    @Test
    void aTokenFromJustBeforeIsRevokedInTimeAndOneFromJustAfterIsNot() throws IOException {
        try (World world = new World(1, 3, 2, 3)) {
            List<RevocationCopy> gateways =
                    IntStream.range(0, 3).mapToObj(node -> started(world, node)).toList();
            for (int i = 0; i < 20; i++) {
                String subject = List.of("shopper:", "merchant:", "operator:").get(i % 3) + i;
                world.time.pass(Duration.ofMillis(world.random.nextInt(1_000)));
                long before = nowS(world);
                revoke(world, subject);
                long after = nowS(world);
                world.time.pass(PROMISE);

                assertThat(gateways)
                        .allMatch(copy -> copy.isRevoked(subject, before) && copy.isRevoked(subject, 0))
                        .noneMatch(copy -> copy.isRevoked(subject, after) || copy.isRevoked(subject + "x", 0));
            }
        }
    }

    @Test
    void aReplayRevokesNoLaterTokenAndAClosedKeyNone() throws IOException {
        try (World world = new World(1, 1, 1, 2)) {
            RevocationCopy copy = started(world, 0);
            revoke(world, "shopper:ann");
            long reissued = nowS(world);
            world.time.pass(Duration.ofSeconds(5));

            revoke(world, "shopper:ann");
            world.ask(Calls.close(OPERATOR, "closed"));
            assertThat(world.ask(Calls.revoke(OPERATOR, "closed", "shopper:ann"))
                            .hasDecline())
                    .isTrue();
            world.time.pass(PROMISE);
            assertThat(copy.isRevoked("shopper:ann", reissued)).isFalse();

            World.answer(world.attemptAndAwaitCredit(Calls.revoke(OPERATOR, "again", "shopper:ann")));
            world.time.pass(PROMISE);
            assertThat(copy.isRevoked("shopper:ann", reissued)).isTrue();
        }
    }

    @Test
    void oneThatCannotReachItsSubjectsShardIsUnknownAndArrivesByItself() throws IOException {
        try (World world = new World(1, 1, 1, 2)) {
            RevocationCopy copy = started(world, 0);
            String operator = world.subjectOn(0, "operator:o");
            String subject = world.subjectOn(1, "shopper:s");
            world.shardOf(subject).freeze();

            assertThat(world.attemptAndAwaitCredit(Calls.revoke(operator, "k", subject)))
                    .isInstanceOf(Reply.Unknown.class);
            assertThat(world.ask(Calls.close(operator, "k")).getKeyState()).isEqualTo(KeyState.KEY_STATE_APPLIED);
            world.shardOf(subject).thaw();
            world.time.pass(Duration.ofSeconds(5));

            assertThat(copy.isRevoked(subject, 0)).isTrue();
        }
    }

    @Test
    void aFrozenHubAndAFrozenShardDelayNoOtherRevocation() throws IOException {
        try (World world = new World(1, 2, 1, 2)) {
            RevocationCopy copy = started(world, 1);
            world.pricing.getFirst().host().freeze();
            world.shards.get(1).host.freeze();
            for (int i = 0; i < 10; i++) {
                String subject = world.subjectOn(0, "shopper:" + i + "-");
                world.time.pass(Duration.ofMillis(world.random.nextInt(1_000)));
                world.send(1, Calls.revoke(world.subjectOn(0, OPERATOR), subject, subject), World.BUDGET, _ -> {});
                world.time.pass(PROMISE);

                assertThat(copy.isRevoked(subject, 0)).isTrue();
            }
        }
    }

    @Test
    void aGatewayThatStartsWhileAShardIsAwayVouchesOnlyForTheOthers() throws IOException {
        try (World world = new World(1, 2, 1, 2)) {
            started(world, 0);
            String near = world.subjectOn(0, "shopper:s");
            String away = world.subjectOn(1, "shopper:s");
            revoke(world, near);
            revoke(world, away);
            world.shardOf(away).freeze();

            RevocationCopy copy = started(world, 1);
            assertThat(copy.knows(near) && copy.isRevoked(near, 0)).isTrue();
            assertThat(copy.knows(away)).isFalse();

            world.shardOf(away).thaw();
            world.time.runUntil(() -> copy.knows(away));
            assertThat(copy.isRevoked(away, 0)).isTrue();
        }
    }

    @Test
    void aGatewayThatStartsReadsEveryPageFirst() throws IOException {
        try (World world = new World(1, 1, 1, 2)) {
            List<String> subjects =
                    IntStream.range(0, 600).mapToObj(i -> "shopper:" + i).toList();
            subjects.forEach(subject -> world.send(0, Calls.revoke(OPERATOR, subject, subject), World.BUDGET, _ -> {}));
            world.time.pass(PROMISE);

            RevocationCopy copy = started(world, 0);

            assertThat(subjects).allMatch(subject -> copy.knows(subject) && copy.isRevoked(subject, 0));
        }
    }

    @Test
    void aWaitIsEndedOnlyForATokenThatIsRevoked() throws IOException {
        try (World world = new World(1, 1, 1, 1)) {
            RevocationCopy copy = started(world, 0);
            List<String> ended = new ArrayList<>();
            copy.watch("shopper:ann", nowS(world), () -> false, () -> ended.add("old"));
            copy.watch("shopper:ann", nowS(world), () -> false, () -> ended.add("over"))
                    .end();
            copy.watch("shopper:bo", nowS(world), () -> false, () -> ended.add("other"));
            copy.watch("shopper:cy", nowS(world), () -> true, () -> ended.add("withdrawn"));
            revoke(world, "shopper:ann");
            copy.watch("shopper:ann", nowS(world), () -> false, () -> ended.add("new"));
            world.time.pass(PROMISE);

            assertThat(ended).containsExactlyInAnyOrder("old", "withdrawn");
        }
    }

    @Test
    void idleShardsAreAskedNoMoreOftenForMoreGateways() throws IOException {
        try (World world = new World(1, 8, 1, 4)) {
            revoke(world, "shopper:ann");
            for (int i = 0; i < 80; i++) {
                started(world, i % 8);
            }
            // The word that they got at their start may still answer their first poll.
            world.time.pass(Duration.ofMillis(1_500));
            int before = world.served(Query.KindCase.REVOCATIONS);
            world.time.pass(Duration.ofSeconds(10));

            assertThat(world.served(Query.KindCase.REVOCATIONS) - before).isBetween(4 * 10, 4 * 11);
        }
    }

    @Property(tries = 2, seed = "1", shrinking = ShrinkingMode.OFF)
    void noneIsMissedWhileMessagesAreLostAndSubjectsMove(@ForAll long seed) throws IOException {
        try (World world = new World(seed, 2, 2, 2)) {
            RevocationCopy running = started(world, 1);
            world.network.loss = 0.02;
            world.network.stragglers = 0.05;
            List<String> answered = new ArrayList<>();
            for (int step = 0; step < 200; step++) {
                if (step % 80 == 0) {
                    world.addShard();
                }
                insist(world, "shopper:s" + step, answered);
                world.move("shopper:s" + world.random.nextInt(step + 2), world.shards.size() - 1);
                world.time.pass(Duration.ofMillis(world.random.nextInt(100)));
                if (step % 20 == 0) {
                    List<String> earlier = List.copyOf(answered);
                    RevocationCopy fresh = started(world, step / 20 % 2);
                    assertThat(earlier).allMatch(subject -> !fresh.knows(subject) || fresh.isRevoked(subject, 0));
                }
            }
            world.network.loss = 0;
            world.network.stragglers = 0;
            world.time.pass(Duration.ofSeconds(10));
            RevocationCopy last = started(world, 0);

            assertThat(answered)
                    .hasSize(200)
                    .allMatch(subject -> running.isRevoked(subject, 0) && last.isRevoked(subject, 0));
        }
    }

    private static void insist(World world, String subject, List<String> answered) {
        world.sendAndAwaitCredit(0, Calls.revoke(OPERATOR, subject, subject), World.BUDGET, reply -> {
            if (reply instanceof Reply.Answer) {
                answered.add(subject);
            } else {
                insist(world, subject, answered);
            }
        });
    }

    /** Returns when the gateway would open its port. */
    private static RevocationCopy started(World world, int pricingNode) {
        return new TokenGate(world, pricingNode).copy;
    }

    private static void revoke(World world, String subject) {
        Reply reply = world.attemptAndAwaitCredit(Calls.revoke(OPERATOR, subject, subject));
        assertThat(World.answer(reply).getRevoked().getSubject()).isEqualTo(subject);
    }

    private static long nowS(World world) {
        return (Shard.START_MS + world.time.elapsedMillis()) / 1_000;
    }
}
