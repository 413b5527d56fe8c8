package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.step;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.v4.Shipment;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.format.UnknownFormatException;
import dev.tallowpay.store.table.Failures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LaterFormatTest {
    private static final int LATER = KnownCommands.NEWEST_FORMAT + 1;

    @Test
    void theFormatInForceGoesWithTheStateAndItsCheckpoints(@TempDir Path dir) throws IOException {
        try (Replica replica = new Replica(dir.resolve("state"), 0, 1)) {
            replica.state().enterFormat(LATER);
            replica.state().enterFormat(0);
            replica.applyEntry(List.of());
            replica.state().checkpoint(dir.resolve("checkpoint"));
            assertThatThrownBy(() -> replica.state().indexOf(dir.resolve("checkpoint")))
                    .hasCauseInstanceOf(UnknownFormatException.class);
        }

        assertThatThrownBy(() -> new Replica(dir.resolve("state"), 0, 1).close())
                .hasMessageContaining(
                        "the data is in format %s, and this build reads formats 1 to %s", LATER, LATER - 1)
                .matches(failure -> !Failures.isDamage(failure));
        assertThatThrownBy(
                        () -> SavedState.open(dir.resolve("checkpoint"), 0, 1).close())
                .hasMessageContaining("the data is in format " + LATER);
    }

    /** Or a relay could stop every replica of the target. */
    @Test
    void aRowOfALaterFormatInAShipmentIsOnlyInvalid(@TempDir Path dir) throws IOException {
        try (Replica source = new Replica(dir.resolve("0"), 0, 1);
                Replica target = new Replica(dir.resolve("1"), 1, 1)) {
            source.decide(transfer("shopper:a", "k", "merchant:m", 5));
            Carrier carrier = new Carrier(source, target);
            carrier.give(Stream.of("shopper:a"));
            Shipment.Builder shipment = carrier.until(next -> next.getRowsCount() > 0).getLast().toBuilder();
            shipment.getRowsBuilder(0).setValue(ByteString.fromHex("c20200"));
            assertThat(target.ask(step(shipment.build())).getInvalid()).contains("unknown row");
        }
    }
}
