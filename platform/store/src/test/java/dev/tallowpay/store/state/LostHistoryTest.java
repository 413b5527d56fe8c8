package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.acknowledge;
import static dev.tallowpay.store.state.Build.changed;
import static dev.tallowpay.store.state.Build.closeKey;
import static dev.tallowpay.store.state.Build.deliver;
import static dev.tallowpay.store.state.Build.lookUpKey;
import static dev.tallowpay.store.state.Build.ownersOn;
import static dev.tallowpay.store.state.Build.probe;
import static dev.tallowpay.store.state.Build.pull;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Probe;
import dev.tallowpay.store.api.Pulled;
import dev.tallowpay.store.api.Receipts;
import dev.tallowpay.store.api.v4.Request;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Two shards that pay each other, while either is rolled back. */
class LostHistoryTest {
    private static final List<String> PAYEES = List.of(
            ownersOn(0, 2, "merchant:", 1).getFirst(),
            ownersOn(1, 2, "merchant:", 1).getFirst());
    private static final List<String> OWNERS = List.of(
            ownersOn(0, 2, "shopper:", 1).getFirst(),
            ownersOn(1, 2, "shopper:", 1).getFirst());

    /**
     *  A shard has lost history if, and only if,
     * the other holds a credit that it never paid, or has a receipt for one that it lacks.
     */
    @Property(tries = 60, seed = "3", shrinking = ShrinkingMode.OFF)
    void aRollbackIsFoundOutAndWhatWasAcknowledgedAfterItStillSettles(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        try (Scratch scratch = Scratch.create();
                Replica first = new Replica(scratch.resolve("0"), 0, 2);
                Replica second = new Replica(scratch.resolve("1"), 1, 2)) {
            List<Replica> shards = List.of(first, second);
            for (int shard = 0; shard < 2; shard++) {
                live(shards, random, random.nextInt(3) * 10);
                shards.get(shard).state().checkpoint(scratch.resolve("copy" + shard));
            }
            live(shards, random, 20);
            int rolledBack = random.nextInt(4);
            for (int shard = 0; shard < 2; shard++) {
                if ((rolledBack >> shard & 1) == 1) {
                    shards.get(shard).state().restore(scratch.resolve("copy" + shard), () -> false);
                }
                shards.get(shard).beginTerm();
            }
            List<List<String>> since = List.of(new ArrayList<>(), new ArrayList<>());
            for (int i = random.nextInt(3) * 20; i > 0; i--) {
                int payer = random.nextInt(2);
                assertThat(pay(shards, payer, random)).isEqualTo(Outcome.APPLIED);
                since.get(payer).add(paid(shards, payer).getLast());
            }

            settle(shards);
            first.reopen();

            for (int shard = 0; shard < 2; shard++) {
                int other = 1 - shard;
                assertThat(received(shards, other)).doesNotHaveDuplicates().containsAll(since.get(shard));
                boolean lost = !paid(shards, shard).containsAll(received(shards, other))
                        || !received(shards, shard).containsAll(paid(shards, other));
                assertThat(lostHistory(shards.get(shard))).isEqualTo(lost);
                if (lost) {
                    assertThat(List.of(
                                    pay(shards, shard, random),
                                    pay(shards, other, random),
                                    shards.get(shard).decide(closeKey(OWNERS.get(shard), "k"))))
                            .containsOnly(Outcome.HISTORY_LOST);
                }
            }
            goesOnOnceTheLossIsAccepted(shards, random);
        }
    }

    @Test
    void aLossIsReportedAfterItsOnlyWitnessHasBeenRemoved() throws IOException {
        try (Scratch scratch = Scratch.create();
                Replica first = new Replica(scratch.resolve("0"), 0, 2);
                Replica second = new Replica(scratch.resolve("1"), 1, 2)) {
            List<Replica> shards = List.of(first, second);
            first.state().checkpoint(scratch.resolve("old"));
            pay(shards, 0, new Random(1));
            settle(shards);
            first.state().restore(scratch.resolve("old"), () -> false);
            first.beginTerm();
            settle(shards);

            Request.Builder removal = Request.newBuilder();
            removal.getCommandBuilder()
                    .getDetachBuilder()
                    .setGroup(1)
                    .setSettled(true)
                    .setPlacement(new Placement(2)
                            .with(new Placement(2).slotsOf(1), 0)
                            .toBytes());
            assertThat(first.ask(removal.build()).getInvalid()).isEmpty();

            assertThat(first.decide(closeKey(OWNERS.getFirst(), "k"))).isEqualTo(Outcome.HISTORY_LOST);
            assertThat(lostHistory(first)).isTrue();
            first.ask(Build.acceptLoss());
            assertThat(lostHistory(first)).isFalse();
        }
    }

    @Test
    void aShardThatGoesBackWithinItsTermIsFoundOutThoughItHasSentAsMuchAgain() throws IOException {
        Random random = new Random(1);
        try (Scratch scratch = Scratch.create();
                Replica first = new Replica(scratch.resolve("0"), 0, 2);
                Replica second = new Replica(scratch.resolve("1"), 1, 2)) {
            List<Replica> shards = List.of(first, second);
            pay(shards, 0, random);
            settle(shards);
            first.state().checkpoint(scratch.resolve("old"));
            pay(shards, 0, random);
            settle(shards);
            second.reopen();

            first.state().restore(scratch.resolve("old"), () -> false);
            pay(shards, 0, random);
            pay(shards, 0, random);
            settle(shards);

            assertThat(pay(shards, 0, random)).isEqualTo(Outcome.HISTORY_LOST);
            assertThat(lostHistory(second)).isFalse();
            goesOnOnceTheLossIsAccepted(shards, random);
        }
    }

    @Test
    void creditsThatWaitForARolledBackShardArriveOnceItsNewestDataIsBack() throws IOException {
        Random random = new Random(1);
        try (Scratch scratch = Scratch.create();
                Replica first = new Replica(scratch.resolve("0"), 0, 2);
                Replica second = new Replica(scratch.resolve("1"), 1, 2)) {
            List<Replica> shards = List.of(first, second);
            second.state().checkpoint(scratch.resolve("old"));
            pay(shards, 0, random);
            settle(shards);
            second.state().checkpoint(scratch.resolve("newest"));
            pay(shards, 0, random);
            pay(shards, 0, random);

            for (String copy : List.of("old", "newest")) {
                second.state().restore(scratch.resolve(copy), () -> false);
                second.beginTerm();
                settle(shards);
                assertThat(lostHistory(second)).isEqualTo(copy.equals("old"));
            }

            assertThat(received(shards, 1)).hasSize(3).isEqualTo(paid(shards, 0));
        }
    }

    @Test
    void theLossOfAWriteThatConcernedNoOtherShardIsFoundOutToo() throws IOException {
        try (Scratch scratch = Scratch.create();
                Replica first = new Replica(scratch.resolve("0"), 0, 2);
                Replica second = new Replica(scratch.resolve("1"), 1, 2)) {
            List<Replica> shards = List.of(first, second);
            String owner = OWNERS.getFirst();
            first.decide(closeKey(owner, "kept"));
            first.state().checkpoint(scratch.resolve("old"));
            first.decide(closeKey(owner, "lost"));
            first.ask(probe(first.ask(pull(0)).getFindings().getPulled().getProbe()));
            settle(shards);
            assertThat(first.ask(pull(0)).getFindings().getPulled().hasProbe()).isFalse();

            first.state().restore(scratch.resolve("old"), () -> false);
            first.beginTerm();
            settle(shards);

            assertThat(first.decide(lookUpKey(owner, "lost"))).isEqualTo(Outcome.HISTORY_LOST);
            assertThat(first.decide(lookUpKey(owner, "kept"))).isEqualTo(Outcome.NOT_APPLIED);
        }
    }

    @Test
    void aSendThatWaitsForADeadShardWitnessesNothing() throws IOException {
        try (Scratch scratch = Scratch.create();
                Replica shard = new Replica(scratch.resolve("0"), 0, 3)) {
            shard.decide(closeKey(ownersOn(0, 3, "shopper:", 1).getFirst(), "k"));

            for (int witness = 1; witness <= 2; witness++) {
                Probe probe = shard.ask(pull(0)).getFindings().getPulled().getProbe();
                assertThat(probe.getDestination()).isEqualTo(witness);
                shard.ask(probe(probe));
                assertThat(shard.ask(pull(0)).getFindings().getPulled().hasProbe())
                        .isFalse();
                shard.pass(1000);
            }

            assertThat(shard.ask(pull(0)).getFindings().getPulled().hasProbe()).isFalse();
        }
    }

    @Test
    void aTargetThatGoesBackToBeforeAMoveIsFoundOut() throws IOException {
        try (Scratch scratch = Scratch.create();
                Replica source = new Replica(scratch.resolve("0"), 0, 1);
                Replica target = new Replica(scratch.resolve("1"), 1, 1)) {
            List<Replica> shards = List.of(source, target);
            target.beginTerm();
            target.state().checkpoint(scratch.resolve("old"));
            Carrier carrier = new Carrier(source, target);
            carrier.give(Stream.of(OWNERS.getFirst()));
            carrier.finish();
            target.ask(probe(target.ask(pull(0)).getFindings().getPulled().getProbe()));
            settle(shards);

            target.state().restore(scratch.resolve("old"), () -> false);
            target.beginTerm();
            settle(shards);

            assertThat(lostHistory(target)).isTrue();
        }
    }

    private static boolean lostHistory(Replica shard) {
        return shard.state().agreement().lostHistory();
    }

    private static void goesOnOnceTheLossIsAccepted(List<Replica> shards, Random random) {
        shards.forEach(shard -> shard.ask(Build.acceptLoss()));
        settle(shards);
        for (int payer : List.of(0, 1, 0, 1)) {
            assertThat(pay(shards, payer, random)).isEqualTo(Outcome.APPLIED);
            settle(shards);
            assertThat(received(shards, 1 - payer))
                    .doesNotHaveDuplicates()
                    .endsWith(paid(shards, payer).getLast());
        }
    }

    private static void live(List<Replica> shards, Random random, int steps) {
        for (int step = 0; step < steps; step++) {
            int shard = random.nextInt(2);
            switch (random.nextInt(8)) {
                case 0 -> shards.get(shard).beginTerm();
                case 1, 2, 3 -> carry(shards, shard, random.nextInt(3) > 0);
                default -> assertThat(pay(shards, shard, random)).isEqualTo(Outcome.APPLIED);
            }
        }
    }

    private static Outcome pay(List<Replica> shards, int payer, Random random) {
        Request payment = transfer(OWNERS.get(payer), "p" + random.nextLong(), PAYEES.get(1 - payer), 1);
        return shards.get(payer).decide(changed(payment, write -> write.setEpoch(random.nextLong())));
    }

    private static void settle(List<Replica> shards) {
        List.of(0, 1, 0, 1).forEach(source -> carry(shards, source, true));
    }

    private static void carry(List<Replica> shards, int source, boolean acknowledged) {
        Pulled pulled = shards.get(source).ask(pull(0)).getFindings().getPulled();
        Stream.concat(pulled.getParcelsList().stream(), pulled.getComparisonsList().stream())
                .forEach(parcel -> {
                    Receipts receipts =
                            shards.get(1 - source).ask(deliver(parcel)).getReceipts();
                    if (acknowledged) {
                        assertThat(shards.get(source)
                                        .ask(acknowledge(receipts.getReceiptsList()))
                                        .getInvalid())
                                .isEmpty();
                    }
                });
    }

    private static List<String> paid(List<Replica> shards, int shard) {
        return shards.get(shard).references(OWNERS.get(shard));
    }

    private static List<String> received(List<Replica> shards, int shard) {
        return shards.get(shard).references(PAYEES.get(shard));
    }
}
