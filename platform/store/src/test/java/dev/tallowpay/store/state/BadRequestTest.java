package dev.tallowpay.store.state;

import static dev.tallowpay.store.api.Ops.add;
import static dev.tallowpay.store.api.Ops.append;
import static dev.tallowpay.store.api.Ops.fewerRows;
import static dev.tallowpay.store.api.Ops.scan;
import static dev.tallowpay.store.state.Build.acknowledge;
import static dev.tallowpay.store.state.Build.applying;
import static dev.tallowpay.store.state.Build.closeKey;
import static dev.tallowpay.store.state.Build.declining;
import static dev.tallowpay.store.state.Build.deliver;
import static dev.tallowpay.store.state.Build.ownersOn;
import static dev.tallowpay.store.state.Build.page;
import static dev.tallowpay.store.state.Build.pull;
import static dev.tallowpay.store.state.Build.query;
import static dev.tallowpay.store.state.Build.send;
import static dev.tallowpay.store.state.Build.tail;
import static dev.tallowpay.store.state.Build.text;
import static dev.tallowpay.store.state.Build.total;
import static dev.tallowpay.store.state.Build.transaction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.Advance;
import dev.tallowpay.store.api.Move;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.Receipt;
import dev.tallowpay.store.api.Shipment;
import dev.tallowpay.store.api.ShipmentReceipt;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.StoreRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class BadRequestTest {
    private static final String LOCAL = ownersOn(0, 2, "o", 1).getFirst();
    private static final String REMOTE = ownersOn(1, 2, "o", 1).getFirst();
    private static final Mutation CREDIT = add(total(0, 0), 1);

    static Stream<StoreRequest> invalid() {
        Parcel.Builder parcel = Parcel.newBuilder()
                .setSource(1)
                .setFirstSequence(1)
                .addSends(send(LOCAL, CREDIT).toByteString());
        return Stream.of(
                StoreRequest.getDefaultInstance(),
                transaction("", applying(CREDIT)),
                transaction(LOCAL, applying(CREDIT, add(total(StoreLimits.TOTALS_AND_FEEDS, 0), 1))),
                transaction(LOCAL, applying(CREDIT, append(-1, text("")))),
                transaction(LOCAL, applying(CREDIT, Mutation.getDefaultInstance())),
                transaction(LOCAL, applying(CREDIT, append(0, text("x".repeat(StoreLimits.REQUEST_BYTES))))),
                transaction(LOCAL, applying(CREDIT).addSends(send("é".repeat(128)))),
                transaction(LOCAL, applying(CREDIT).addReads(Read.getDefaultInstance())),
                transaction(LOCAL, applying(CREDIT).addConditions(fewerRows("", -1))),
                transaction(LOCAL, applying(CREDIT).setActionValue(9)),
                transaction(LOCAL, declining().addMutations(CREDIT)),
                query(LOCAL, Collections.nCopies(5, scan("", "", 1)).toArray(Read[]::new)),
                deliver(parcel.clone().setDestination(1).build()),
                deliver(parcel.clone().setSource(Placement.SLOTS).build()),
                deliver(parcel.clone().addSends(send("", CREDIT).toByteString()).build()),
                StoreRequest.newBuilder()
                        .setGive(Move.newBuilder().setTarget(0).setSlots(text("some")))
                        .build(),
                StoreRequest.newBuilder()
                        .setShipment(Shipment.newBuilder().setSource(1).setCopy(1))
                        .build(),
                StoreRequest.newBuilder()
                        .setAdvance(Advance.newBuilder()
                                .setReceipt(ShipmentReceipt.newBuilder().setPlacement(text("no table"))))
                        .build(),
                deliver(parcel.clone().addSends(text("not a send")).build()),
                acknowledge(List.of(Receipt.newBuilder()
                        .setDestination(1)
                        .setThroughSequence(1)
                        .build())));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("invalid")
    void isTurnedDownWholeWithAReason(StoreRequest request, @TempDir Path folder) throws IOException {
        try (Replica replica = new Replica(folder, 0, 2)) {
            assertThat(replica.ask(request).getInvalid()).isNotEmpty();
            assertThat(replica.balance(LOCAL)).isZero();
        }
    }

    @Test
    void anOwnerOfAnotherShardIsToldWhereItLives(@TempDir Path folder) throws IOException {
        try (Replica replica = new Replica(folder, 0, 2)) {
            for (StoreRequest request :
                    List.of(transaction(REMOTE, applying(CREDIT)), closeKey(REMOTE, "k"), query(REMOTE))) {
                assertThat(Placement.parse(replica.ask(request).getNotHere().getPlacement())
                                .shardOf(REMOTE))
                        .isEqualTo(1);
            }
        }
    }

    /** A command that threw would stop all three replicas, again at every restart. */
    @Property(tries = 5, seed = "3", shrinking = ShrinkingMode.OFF)
    void damagedRequestsAreAnsweredAndNeverThrow(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        RandomRequests requests = new RandomRequests(random);
        List<StoreRequest> settlement = List.of(
                pull(5),
                deliver(Parcel.newBuilder()
                        .setSource(1)
                        .setFirstSequence(1)
                        .addSends(send(LOCAL, CREDIT).toByteString())
                        .build()),
                acknowledge(List.of(Receipt.newBuilder()
                        .setDestination(1)
                        .setThroughSequence(1)
                        .build())),
                tail(-1, -1),
                query(LOCAL, page(0, -1, -1), page(0, Long.MAX_VALUE, -1), scan("", "", -1)));
        int invalid = 0;
        try (Scratch scratch = Scratch.create();
                Replica replica = new Replica(scratch.root(), 0, 2)) {
            for (int index = 1; index <= 10_000; index++) {
                StoreRequest whole = switch (index % 3) {
                    case 0 -> requests.write();
                    case 1 -> requests.anyRead();
                    default -> settlement.get(random.nextInt(settlement.size()));
                };
                byte[] bytes = whole.toByteArray();
                bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(9));
                byte[] answer = StateMachine.isWrite(bytes)
                        ? replica.state()
                                .apply(index, 1, index, List.of(bytes), true)
                                .getFirst()
                        : replica.state().read(bytes, index);
                invalid += Replica.response(answer).hasInvalid() ? 1 : 0;
            }
        }
        assertThat(invalid).as("both kinds were tried").isBetween(1000, 9000);
    }
}
