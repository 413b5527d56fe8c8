package dev.tallowpay.store.format;

import static dev.tallowpay.store.state.Build.applying;
import static dev.tallowpay.store.state.Build.deliver;
import static dev.tallowpay.store.state.Build.once;
import static dev.tallowpay.store.state.Build.send;
import static dev.tallowpay.store.state.Build.transaction;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.StoreRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class FormatGateTest {
    /** As if transfers had come with format 4. */
    private static final KnownCommands LATER = new KnownCommands(
            Map.of(3, KnownCommands.FORMAT_3.replace("9 10 11 12 13", "9 11 12 13"), 4, "StoreRequest 10"));

    private static final byte[] TRANSFER = transfer("a", once("k"), "b", 1).toByteArray();
    private static final UnknownFieldSet FIELD_40 = UnknownFieldSet.newBuilder()
            .addField(40, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();

    private int applied = 3;
    private long term = 1;
    private final FormatGate gate = new FormatGate(LATER, () -> applied, () -> term);

    static Stream<Arguments> unknown() {
        Parcel parcel = Parcel.newBuilder()
                .addSends(
                        send("a").toBuilder().setUnknownFields(FIELD_40).build().toByteString())
                .build();
        return Stream.of(
                Arguments.of(
                        StoreRequest.newBuilder()
                                .setUnknownFields(FIELD_40)
                                .build()
                                .toByteArray(),
                        "field 40 of StoreRequest"),
                Arguments.of(
                        transaction("a", applying().setUnknownFields(FIELD_40)).toByteArray(), "field 40 of Branch"),
                Arguments.of(transaction("a", applying().setActionValue(3)).toByteArray(), "value 3 of Action"),
                Arguments.of(deliver(parcel).toByteArray(), "field 40 of Send"),
                Arguments.of(new byte[] {8, 1}, "field 1 of StoreRequest"),
                Arguments.of(new byte[] {10, 5, 1}, "malformed protobuf"));
    }

    @ParameterizedTest(name = "{1}")
    @MethodSource("unknown")
    void whatALeaderRefusesStopsAReplicaOnlyInAStampedEntry(byte[] command, String finding) {
        assertThat(gate.objectionTo(command)).get().asString().contains(finding, "format 3");
        assertThatThrownBy(
                        () -> FormatGate.requireKnown(LATER, 7, gate.newBatch().build(), List.of(command)))
                .isInstanceOf(UnknownFormatException.class)
                .hasMessageContainingAll("entry 7", finding);
        FormatGate.requireKnown(LATER, 7, Batch.getDefaultInstance(), List.of(command));
    }

    @Test
    void aNewCommandIsAllowedOnceEveryReplicaKnowsItsFormat() {
        assertThatThrownBy(() -> gate.raiseTo(4, Map.of("store-1", 4, "store-2", 0)))
                .hasMessage("[store-2] have not said that they know format 4");
        assertThat(gate.objectionTo(TRANSFER)).isPresent();

        assertThat(gate.raiseTo(4, Map.of("store-1", 4, "store-2", 5)).getFormat())
                .isEqualTo(4);

        assertThat(gate.objectionTo(TRANSFER)).isEmpty();
        FormatGate.requireKnown(LATER, 8, gate.newBatch().build(), List.of(TRANSFER));
    }

    @Test
    void aRiseThatWasLostWithItsTermIsNotInForce() {
        Batch.Builder _ = gate.raiseTo(4, Map.of());
        term = 2;
        assertThat(gate.newBatch().getFormat()).isEqualTo(3);
        applied = 4;
        assertThat(gate.newBatch().getFormat()).isEqualTo(4);
    }

    @Test
    void theFormatNeitherFallsNorPassesThisBuild() {
        assertThatThrownBy(() -> gate.raiseTo(2, Map.of())).hasMessageContaining("format 3 is in force");
        assertThatThrownBy(() -> gate.raiseTo(5, Map.of("store-1", 5))).hasMessageContaining("none after 4");
    }

    @Test
    void everyEarlierBuildStopsAtTheRise() {
        Batch rise = gate.raiseTo(4, Map.of()).build();

        assertThatThrownBy(() -> FormatGate.requireKnown(KnownCommands.OF_THIS_BUILD, 9, rise, List.of()))
                .hasMessageStartingWith("entry 9 of the log is in format 4, and this build reads formats 1 to 3");
        assertThat(rise.getCommandsCount()).isOne();
        assertThatThrownBy(() -> Fence.inTime(rise, 0)).isInstanceOf(IndexOutOfBoundsException.class);
    }
}
