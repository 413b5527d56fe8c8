package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.once;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.format.UnknownFormatException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LaterFormatTest {
    @Test
    void theFormatInForceGoesWithTheStateAndItsCheckpoints(@TempDir Path dir) throws IOException {
        try (Replica replica = new Replica(dir.resolve("state"), 0, 1)) {
            replica.state().enterFormat(4);
            replica.state().enterFormat(0);
            replica.applyEntry(List.of());
            replica.state().checkpoint(dir.resolve("checkpoint"));
            assertThatThrownBy(() -> replica.state().indexOf(dir.resolve("checkpoint")))
                    .hasCauseInstanceOf(UnknownFormatException.class);
        }

        assertThatThrownBy(() -> new Replica(dir.resolve("state"), 0, 1).close())
                .hasMessageContaining("the data is in format 4, and this build reads formats 1 to 3")
                .matches(failure -> !StateFiles.isDamage(failure));
        assertThatThrownBy(
                        () -> SavedState.open(dir.resolve("checkpoint"), 0, 1).close())
                .hasMessageContaining("the data is in format 4");
    }

    @Test
    void aRecordOfAnUnknownKindIsNotReadAsAnother(@TempDir Path dir) throws IOException {
        try (Replica replica = new Replica(dir, 0, 1)) {
            replica.decide(transfer("a", once("k"), "b", 5));
        }
        Plants.firstFactOfKind(dir, 8 | Payment.DEBITED | Payment.CREDITED);

        try (SavedState saved = SavedState.open(StateFiles.live(dir), 0, 1)) {
            assertThatThrownBy(() -> saved.balances(List.of(), (_, _) -> {}))
                    .isInstanceOf(UnknownFormatException.class)
                    .hasMessageContaining("a record of kind 11");
        }
    }

    /** Or a relay could stop every replica of the target. */
    @Test
    void inAShipmentItIsOnlyInvalid() {
        Packer packed = new Packer();
        new Adjustment(new byte[] {'a'}, new Standing(0, true, 1, 0, Journal.NOWHERE), null).pack(packed, 0);
        assertThat(Unloading.parse(ByteString.copyFrom(packed.array(), 0, packed.size())))
                .isInstanceOf(Adjustment.class);
        packed.array()[0] = 8;

        assertThatThrownBy(() -> Unloading.parse(ByteString.copyFrom(packed.array(), 0, packed.size())))
                .isInstanceOf(InvalidRequest.class);
    }
}
