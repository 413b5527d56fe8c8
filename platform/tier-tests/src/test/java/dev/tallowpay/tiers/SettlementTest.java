package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Query;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SettlementTest {
    private static final Duration PROMISE = Duration.ofMillis(980);

    @Property(tries = 30, seed = "3", shrinking = ShrinkingMode.OFF)
    void aLedgerThatDiesHoldingAParcelDelaysItLessThanASecond(@ForAll long seed) throws IOException {
        try (World world = new World(seed, 1, 6, 2)) {
            world.time.pass(Duration.ofMillis(world.random.nextInt(3000)));
            String shopper = world.subjectOn(1, "shopper:s");
            world.ask(Calls.topUp(world.subjectOn(0, "operator:o"), "k", shopper, 5));
            world.onServed = (call, request) -> {
                if (request.getQuery().hasPull() && call.shard() == 0) {
                    // The one that looks often, which has most likely just taken the lease.
                    world.ledgers.getFirst().host().kill();
                }
            };
            world.time.pass(PROMISE);

            assertThat(world.balance(shopper)).isEqualTo(World.OPENING_CREDIT + 5);
        }
    }

    @Test
    void oneSurvivorOfManyTakesOverAndKeepsThePromise() throws IOException {
        try (World world = new World(1, 1, 20, 2)) {
            IntStream.range(0, 20)
                    .filter(i -> i != 7)
                    .forEach(i -> world.ledgers.get(i).host().kill());
            String operator = world.subjectOn(0, "operator:o");
            String shopper = world.subjectOn(1, "shopper:s");
            long worstLate = 0;
            for (int sent = 1; sent <= 600; sent++) {
                world.ask(Calls.topUp(operator, "k" + sent, shopper, 1));
                world.time.pass(Duration.ofMillis(100));
                if (sent > 100) {
                    worstLate = Math.max(worstLate, World.OPENING_CREDIT + sent - world.balance(shopper));
                }
            }
            assertThat(worstLate).as("credits outstanding, at ten a second").isLessThan(10);

            world.restartLedger(0);
            world.time.pass(Duration.ofSeconds(1));
            List<Integer> ranks = new ArrayList<>();
            world.onServed = (call, request) -> {
                if (request.getQuery().hasPull() && call.shard() == 0) {
                    ranks.add(request.getQuery().getPull().getRank());
                }
            };
            world.time.pass(Duration.ofSeconds(8));
            assertThat(Collections.frequency(ranks, 7))
                    .as("pulls once the first is back")
                    .isLessThanOrEqualTo(1);
        }
    }

    @Test
    void aStalledDestinationHoldsUpNoOtherAndShowsAsLag() throws IOException {
        try (World world = new World(1, 1, 1, 3)) {
            String operator = world.subjectOn(0, "operator:o");
            String stalled = world.subjectOn(1, "shopper:s");
            String healthy = world.subjectOn(2, "shopper:s");
            world.shardOf(stalled).freeze();
            for (int second = 1; second <= 10; second++) {
                for (int i = 0; i < 3000; i++) {
                    world.send(0, Calls.topUp(operator, second + "/" + i, stalled, 1), World.BUDGET, World::answer);
                }
                world.ask(Calls.topUp(operator, "k" + second, healthy, 1));
                world.time.pass(PROMISE);
                assertThat(world.balance(healthy)).isEqualTo(World.OPENING_CREDIT + second);
            }
            assertThat(lagMillis(world)).isGreaterThan(9000);

            world.shardOf(stalled).thaw();
            world.time.pass(Duration.ofSeconds(2));
            assertThat(world.balance(stalled)).isEqualTo(World.OPENING_CREDIT + 30_000);
            assertThat(lagMillis(world)).isZero();
        }
    }

    @Test
    void aBacklogCrossesASlowLinkInParcelsThatHoldUpNothingForLong() throws IOException {
        try (World world = new World(1, 1, 1, 2)) {
            String operator = world.subjectOn(0, "operator:o");
            String shopper = world.subjectOn(1, "shopper:s");
            world.shardOf(shopper).freeze();
            for (int i = 0; i < 24_000; i++) {
                world.send(0, Calls.topUp(operator, "k" + i, shopper, 1), World.BUDGET, World::answer);
            }
            world.time.pass(Duration.ofSeconds(2));

            world.network.nanosPerByte = 1_000;
            world.shardOf(shopper).thaw();
            world.time.pass(Duration.ofSeconds(15));

            assertThat(world.network.longestTurn).isLessThan(Duration.ofMillis(300));
            assertThat(world.balance(shopper)).isEqualTo(World.OPENING_CREDIT + 24_000);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void creditsKeepUpWithABusyShardWhoseCallsTakeATenthOfASecond(int shards) throws IOException {
        try (World world = new World(1, 1, 3, shards)) {
            world.network.delay = Duration.ofMillis(50);
            String operator = world.subjectOn(0, "operator:o");
            String shopper = world.subjectOn(1, "shopper:s");
            for (int step = 0; step < 300; step++) {
                for (int i = 0; i < 200; i++) {
                    world.send(0, Calls.topUp(operator, step + "/" + i, shopper, 1), World.BUDGET, World::answer);
                }
                world.time.pass(Duration.ofMillis(10));
            }
            world.time.pass(PROMISE);

            assertThat(world.balance(shopper)).as("at 20,000 a second").isEqualTo(World.OPENING_CREDIT + 60_000);
        }
    }

    @Test
    void aLedgerCarriesOnlyWhatItsHeapHoldsAndAStalledShardTakesOnlyItsShare() throws IOException {
        try (World world = new World(1, 1, 1, 10)) {
            List<String> shoppers = List.of(world.subjectOn(0, "shopper:s"), world.subjectOn(1, "shopper:s"));
            shoppers.forEach(shopper -> world.shardOf(shopper).freeze());
            for (int source = 2; source < 10; source++) {
                String operator = world.subjectOn(source, "operator:o");
                for (int i = 0; i < 6_000; i++) {
                    world.send(0, Calls.topUp(operator, "k" + i, shoppers.get(i % 2), 1), World.BUDGET, World::answer);
                }
            }
            world.time.pass(Duration.ofSeconds(2));
            world.ledgers.getFirst().role().stop(() -> {});
            world.time.pass(Duration.ofSeconds(2));
            world.ledgerHeapBytes = 2 << 20;
            world.mostSettlingBytes = 0;
            world.restartLedger(0);

            for (String shopper : shoppers) {
                world.shardOf(shopper).thaw();
                world.time.pass(Duration.ofSeconds(10));
                assertThat(world.balance(shopper)).isEqualTo(World.OPENING_CREDIT + 8 * 3_000);
            }
            assertThat(world.mostSettlingBytes).isLessThan(world.ledgerHeapBytes / 4);
        }
    }

    @Test
    void idlePollsDoNotGrowWithTheNumberOfLedgers() throws IOException {
        try (World world = new World(1, 1, 240, 2)) {
            world.time.pass(Duration.ofMinutes(2));

            assertThat(world.served(Query.KindCase.PULL) / 120 / 2)
                    .as("a shard, a second")
                    .isBetween(5, 14);
            assertThat(world.served(Command.KindCase.ACKNOWLEDGE))
                    .as("one comparison from each shard, at the start")
                    .isEqualTo(2);
        }
    }

    @Test
    void anIdleShardIsAskedOnlyOnTwoBeatsASecond() throws IOException {
        try (World world = new World(1, 1, 12, 2)) {
            world.time.pass(Duration.ofSeconds(10));
            Set<Long> tenths = new HashSet<>();
            world.onServed = (call, _) -> tenths.add(world.time.nanos() / 100_000_000);
            int pulls = world.served(Query.KindCase.PULL);

            world.time.pass(Duration.ofSeconds(30));

            assertThat(tenths).hasSize(2 * 30);
            assertThat(world.served(Query.KindCase.PULL) - pulls)
                    .as("of two shards")
                    .isLessThanOrEqualTo(2 * 30 * 8);
        }
    }

    @Property(tries = 30, seed = "4", shrinking = ShrinkingMode.OFF)
    void aCreditAfterALullTakesLessThanASecondThoughItsLedgerDiesWithIt(@ForAll long seed) throws IOException {
        try (World world = new World(seed, 1, 12, 2)) {
            world.time.pass(Duration.ofMillis(5_000 + world.random.nextInt(1_000)));
            String shopper = world.subjectOn(1, "shopper:s");
            world.ask(Calls.topUp(world.subjectOn(0, "operator:o"), "k", shopper, 5));
            world.onServed = (call, request) -> {
                if (request.getQuery().hasPull() && request.getQuery().getPull().getRank() == 0 && call.shard() == 0) {
                    world.ledgers.getFirst().host().kill();
                }
            };

            world.time.pass(PROMISE);

            assertThat(world.balance(shopper)).isEqualTo(World.OPENING_CREDIT + 5);
        }
    }

    @Test
    void aSpareLedgerLooksIntoOneShardOnly() throws IOException {
        try (World world = new World(1, 1, 40, 4)) {
            Set<Integer> shardsAskedBySpare = new HashSet<>();
            world.onServed = (call, request) -> {
                // Lines start at every tenth ledger, so these are the ranks of ledger 5.
                if (request.getQuery().hasPull()
                        && (request.getQuery().getPull().getRank() + 10 * call.shard()) % 40 == 5) {
                    shardsAskedBySpare.add(call.shard());
                }
            };
            world.time.pass(Duration.ofMinutes(1));

            assertThat(shardsAskedBySpare).containsExactly(1);
        }
    }

    @Test
    void aDestinationGetsOneDeliveryForEachLookOfTheFirstLedger() throws IOException {
        // Eleven shards share one lane, and so one line.
        try (World world = new World(1, 1, 3, 11)) {
            // The shards first compare their histories, once.
            world.time.pass(PROMISE);
            int comparisons = world.served(Command.KindCase.DELIVER);
            String shopper = world.subjectOn(0, "shopper:s");
            for (int step = 0; step < 200; step++) {
                for (int source = 1; source <= 4; source++) {
                    String operator = world.subjectOn(source, "operator:o");
                    world.send(0, Calls.topUp(operator, "k" + step, shopper, 1), World.BUDGET, World::answer);
                }
                world.time.pass(Duration.ofMillis(20));
            }
            world.time.pass(PROMISE);

            assertThat(world.balance(shopper)).isEqualTo(World.OPENING_CREDIT + 800);
            assertThat(world.served(Command.KindCase.DELIVER) - comparisons)
                    .as("in 4 s, at five looks a second")
                    .isLessThanOrEqualTo(25);
        }
    }

    @Test
    void aWriteWithinOneShardIsFollowedByOneSendToAnother() throws IOException {
        try (World world = new World(1, 1, 3, 2)) {
            world.time.pass(PROMISE);
            List<Integer> destinations = new ArrayList<>();
            world.onServed = (call, request) -> request.getCommand().getDeliver().getParcelsList().stream()
                    .flatMap(parcel -> parcel.getSendsList().stream())
                    .forEach(_ -> destinations.add(call.shard()));

            world.ask(Calls.close(world.subjectOn(0, "shopper:s"), "k"));
            world.time.pass(PROMISE);
            assertThat(destinations).containsExactly(1);

            world.time.pass(Duration.ofMinutes(1));
            assertThat(destinations).containsExactly(1);
        }
    }

    private static long lagMillis(World world) {
        return (Long)
                Objects.requireNonNull(world.ledgers.getFirst().role().status().get("settlement_lag_ms"));
    }
}
