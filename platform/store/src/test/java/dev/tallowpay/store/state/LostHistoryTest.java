package dev.tallowpay.store.state;

import static dev.tallowpay.store.api.Ops.append;
import static dev.tallowpay.store.state.Build.acknowledge;
import static dev.tallowpay.store.state.Build.applying;
import static dev.tallowpay.store.state.Build.closeKey;
import static dev.tallowpay.store.state.Build.deliver;
import static dev.tallowpay.store.state.Build.lookUpKey;
import static dev.tallowpay.store.state.Build.ownersOn;
import static dev.tallowpay.store.state.Build.page;
import static dev.tallowpay.store.state.Build.pull;
import static dev.tallowpay.store.state.Build.send;
import static dev.tallowpay.store.state.Build.text;
import static dev.tallowpay.store.state.Build.transaction;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.AcceptLoss;
import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Pulled;
import dev.tallowpay.store.api.Receipts;
import dev.tallowpay.store.api.Send;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.Transaction;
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
    private static final List<String> OWNERS =
            List.of(ownersOn(0, 2, "o", 1).getFirst(), ownersOn(1, 2, "o", 1).getFirst());

    /**
     * Each payment is an entry in its payer's feed 0 and its payee's feed 1. A shard has lost history if, and only if,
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
            List<List<ByteString>> since = List.of(new ArrayList<>(), new ArrayList<>());
            for (int i = random.nextInt(3) * 20; i > 0; i--) {
                int payer = random.nextInt(2);
                assertThat(pay(shards, payer, random)).isEqualTo(Decision.State.APPLIED);
                since.get(payer).add(feed(shards, payer, 0).getLast());
            }

            settle(shards);
            first.reopen();

            for (int shard = 0; shard < 2; shard++) {
                int other = 1 - shard;
                assertThat(feed(shards, other, 1)).doesNotHaveDuplicates().containsAll(since.get(shard));
                boolean lost = !feed(shards, shard, 0).containsAll(feed(shards, other, 1))
                        || !feed(shards, shard, 1).containsAll(feed(shards, other, 0));
                assertThat(lostHistory(shards.get(shard))).isEqualTo(lost);
                if (lost) {
                    assertThat(List.of(
                                    pay(shards, shard, random),
                                    pay(shards, other, random),
                                    shards.get(shard)
                                            .decide(closeKey(OWNERS.get(shard), "k"))
                                            .getState()))
                            .containsOnly(Decision.State.HISTORY_LOST);
                }
            }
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

            assertThat(feed(shards, 1, 1)).hasSize(3).isEqualTo(feed(shards, 0, 0));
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
            first.decide(StoreRequest.newBuilder()
                    .setTransaction(first.ask(pull(0)).getPulled().getTestimony())
                    .build());
            settle(shards);
            assertThat(first.ask(pull(0)).getPulled().hasTestimony()).isFalse();

            first.state().restore(scratch.resolve("old"), () -> false);
            first.beginTerm();
            settle(shards);

            assertThat(first.decide(lookUpKey(owner, "lost")).getState()).isEqualTo(Decision.State.HISTORY_LOST);
            assertThat(first.decide(lookUpKey(owner, "kept")).getState()).isEqualTo(Decision.State.CLOSED);
        }
    }

    @Test
    void aSendThatWaitsForADeadShardWitnessesNothing() throws IOException {
        try (Scratch scratch = Scratch.create();
                Replica shard = new Replica(scratch.resolve("0"), 0, 3)) {
            shard.decide(closeKey(ownersOn(0, 3, "o", 1).getFirst(), "k"));

            for (int witness = 1; witness <= 2; witness++) {
                Transaction testimony = shard.ask(pull(0)).getPulled().getTestimony();
                assertThat(testimony.getBranchesList())
                        .flatMap(Branch::getSendsList)
                        .map(send -> new Placement(3).shardOf(send.getOwner()))
                        .containsExactly(witness);
                shard.decide(StoreRequest.newBuilder().setTransaction(testimony).build());
                assertThat(shard.ask(pull(0)).getPulled().hasTestimony()).isFalse();
                shard.pass(1000);
            }

            assertThat(shard.ask(pull(0)).getPulled().hasTestimony()).isFalse();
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
            target.decide(StoreRequest.newBuilder()
                    .setTransaction(target.ask(pull(0)).getPulled().getTestimony())
                    .build());
            settle(shards);

            target.state().restore(scratch.resolve("old"), () -> false);
            target.beginTerm();
            settle(shards);

            assertThat(lostHistory(target)).isTrue();
        }
    }

    private static boolean lostHistory(Replica shard) {
        return Agreement.lostHistory(shard.state().status());
    }

    private static void goesOnOnceTheLossIsAccepted(List<Replica> shards, Random random) {
        shards.forEach(shard -> shard.ask(StoreRequest.newBuilder()
                .setAcceptLoss(AcceptLoss.getDefaultInstance())
                .build()));
        settle(shards);
        for (int payer : List.of(0, 1, 0, 1)) {
            assertThat(pay(shards, payer, random)).isEqualTo(Decision.State.APPLIED);
            settle(shards);
            assertThat(feed(shards, 1 - payer, 1))
                    .doesNotHaveDuplicates()
                    .endsWith(feed(shards, payer, 0).getLast());
        }
    }

    private static void live(List<Replica> shards, Random random, int steps) {
        for (int step = 0; step < steps; step++) {
            int shard = random.nextInt(2);
            switch (random.nextInt(8)) {
                case 0 -> shards.get(shard).beginTerm();
                case 1, 2, 3 -> carry(shards, shard, random.nextInt(3) > 0);
                default -> assertThat(pay(shards, shard, random)).isEqualTo(Decision.State.APPLIED);
            }
        }
    }

    private static Decision.State pay(List<Replica> shards, int payer, Random random) {
        ByteString payment = text("p" + random.nextLong());
        Send.Builder credit =
                send(OWNERS.get(1 - payer), append(1, payment)).toBuilder().setEpoch(random.nextLong());
        return shards.get(payer)
                .decide(transaction(
                        OWNERS.get(payer), applying(append(0, payment)).addSends(credit)))
                .getState();
    }

    private static void settle(List<Replica> shards) {
        List.of(0, 1, 0, 1).forEach(source -> carry(shards, source, true));
    }

    private static void carry(List<Replica> shards, int source, boolean acknowledged) {
        Pulled pulled = shards.get(source).ask(pull(0)).getPulled();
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

    private static List<ByteString> feed(List<Replica> shards, int shard, int number) {
        return shards.get(shard).find(OWNERS.get(shard), page(number, 0, 1000)).getEntriesList();
    }
}
