package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.acknowledge;
import static dev.tallowpay.store.state.Build.deliver;
import static dev.tallowpay.store.state.Build.lookUpKey;
import static dev.tallowpay.store.state.Build.pull;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Receipt;
import dev.tallowpay.store.api.Slots;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 0 goes back to before it gave a slot to shard 1. */
class RolledBackSourceTest {
    private static final String EARLY = "merchant:early";
    private static final String LATE = "merchant:late";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itHasNotComparedUntilItKnowsOfTheMove(boolean creditWaits, @TempDir Path dir) throws IOException {
        try (Replica source = new Replica(dir.resolve("0"), 0, 1);
                Replica target = new Replica(dir.resolve("1"), 1, 1)) {
            move(source, target, EARLY);
            if (creditWaits) {
                source.decide(transfer("shopper:stayed", "k", EARLY, 5));
            }
            source.state().checkpoint(dir.resolve("copy"));
            move(source, target, LATE);
            source.state().restore(dir.resolve("copy"), () -> false);
            source.beginTerm();
            target.beginTerm();

            target.settleWith(source);
            assertThat(hasCompared(source)).isFalse();

            source.settleWith(target);
            assertThat(hasCompared(source)).isTrue();
            assertThat(source.ask(lookUpKey(LATE, "k")).hasNotHere()).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {EARLY, LATE})
    void aTargetThatHasGoneBackTooCannotVouchForSlotsThatTheSourceHolds(String mappedAtTarget, @TempDir Path dir)
            throws IOException {
        try (Replica source = new Replica(dir.resolve("0"), 0, 1);
                Replica target = new Replica(dir.resolve("1"), 1, 1)) {
            move(source, target, EARLY);
            source.beginTerm();
            ByteString mapped = new Placement(1)
                    .with(Slots.of(IntStream.of(Placement.slotOf(mappedAtTarget))), 1)
                    .toBytes();

            Parcel comparison = source.ask(pull(0)).getFindings().getPulled().getComparisons(0);
            Receipt receipt = target.ask(deliver(comparison)).getReceipts().getReceipts(0);
            source.ask(acknowledge(List.of(receipt.toBuilder().setMapped(mapped).build())));
            assertThat(hasCompared(source)).isEqualTo(mappedAtTarget.equals(EARLY));

            source.settleWith(target);
            assertThat(hasCompared(source)).isTrue();
        }
    }

    private static void move(Replica source, Replica target, String owner) {
        var carrier = new Carrier(source, target);
        carrier.give(Stream.of(owner));
        carrier.finish();
    }

    private static boolean hasCompared(Replica shard) {
        return shard.state().agreement().compared(shard.state().appliedTerm(), 2, List.of());
    }
}
