package dev.tallowpay.store.state;

import static dev.tallowpay.store.api.Ops.scan;
import static dev.tallowpay.store.state.Build.applying;
import static dev.tallowpay.store.state.Build.delete;
import static dev.tallowpay.store.state.Build.lookUpKey;
import static dev.tallowpay.store.state.Build.once;
import static dev.tallowpay.store.state.Build.put;
import static dev.tallowpay.store.state.Build.transaction;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Move;
import dev.tallowpay.store.api.Shipment;
import dev.tallowpay.store.api.ShipmentReceipt;
import dev.tallowpay.store.api.StoreRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The source changes its leader with a grant on the way. These orders of events are too rare for the simulation to meet often. */
class BrokenCopyTest {
    private static final String OWNER = "merchant:m";

    private final Path dir;
    private final Replica source;
    private final Replica target;
    private final Carrier carrier;

    BrokenCopyTest(@TempDir Path dir) throws IOException {
        this.dir = dir;
        source = new Replica(dir.resolve("source"), 0, 1);
        target = new Replica(dir.resolve("target"), 1, 1);
        carrier = new Carrier(source, target);
        carrier.give(Stream.of(OWNER));
    }

    @AfterEach
    void close() {
        source.close();
        target.close();
    }

    @Test
    void rowsThatWereDeletedSinceDoNotComeBack() {
        List<String> rows =
                IntStream.range(0, 25_000).mapToObj("row%05d"::formatted).toList();
        rows.forEach(row -> source.decide(transaction(OWNER, applying(put(row, ByteString.EMPTY, 1, false)))));
        carrier.untilAGrant();
        thaw();
        rows.forEach(row -> source.decide(transaction(OWNER, applying(delete(row)))));
        source.beginTerm();

        carrier.finish();

        assertThat(target.find(OWNER, scan("", "", 10)).getRowsList()).isEmpty();
    }

    @Test
    void eachStepOfDiscardingTheOldCopyShowsAsProgress() {
        IntStream.range(0, 35_000)
                .forEach(row ->
                        source.decide(transaction(OWNER, applying(put("r" + row, ByteString.EMPTY, 1, false)))));
        carrier.untilAGrant();
        source.beginTerm();

        List<Long> shown = new ArrayList<>();
        for (ShipmentReceipt receipt = ShipmentReceipt.getDefaultInstance(); !receipt.getTaken(); ) {
            receipt = carrier.deliver(carrier.advance(receipt));
            shown.add(source.ask(StoreRequest.newBuilder()
                            .setGive(Move.getDefaultInstance())
                            .build())
                    .getGiving()
                    .getShipments());
        }

        assertThat(shown).hasSizeGreaterThan(3).doesNotHaveDuplicates();
    }

    @Test
    void theWholeOldCopyComingAgainGrantsNothing() {
        List<Shipment> old = carrier.untilAGrant();
        thaw();
        source.decide(transfer(OWNER, once("since"), "payee", 5));

        old.forEach(carrier::deliver);

        assertThat(target.ask(lookUpKey(OWNER, "since")).hasNotHere()).isTrue();
        carrier.finish();
        assertThat(target.balance(OWNER)).isEqualTo(-5);
    }

    @Test
    void aCutDoesNotPairAFrozenSlotWithALaterCopyOfIt() throws IOException {
        carrier.untilAGrant();
        source.state().checkpoint(dir.resolve("earlier"));
        thaw();
        source.decide(transfer(OWNER, once("since"), "payee", 5));
        carrier.finish();
        target.state().checkpoint(dir.resolve("later"));

        try (SavedState earlier = SavedState.open(dir.resolve("earlier"), 0, 1);
                SavedState later = SavedState.open(dir.resolve("later"), 1, 1)) {
            assertThat(earlier.holds(1, later.recollectionOf(0))).isFalse();
        }
    }

    private void thaw() {
        assertThat(source.ask(lookUpKey(OWNER, "any")).hasNotHere()).isTrue();
        source.beginTerm();
        carrier.advance(carrier.deliver(carrier.advance(ShipmentReceipt.getDefaultInstance())));
        assertThat(source.ask(lookUpKey(OWNER, "any")).hasDecision()).isTrue();
    }
}
