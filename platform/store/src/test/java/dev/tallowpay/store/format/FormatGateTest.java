package dev.tallowpay.store.format;

import static dev.tallowpay.store.state.Build.changed;
import static dev.tallowpay.store.state.Build.closeKey;
import static dev.tallowpay.store.state.Build.credit;
import static dev.tallowpay.store.state.Build.decline;
import static dev.tallowpay.store.state.Build.deliver;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.requests.FlatCheckout;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class FormatGateTest {
    /** As if checkouts had come with format 5. */
    private static final KnownCommands LATER =
            new KnownCommands(Map.of(4, KnownCommands.FORMAT_4.replace("Write 1 2 3 ", "Write 1 2 "), 5, "Write 3"));

    private static final byte[] TRANSFER =
            transfer("shopper:a", "k", "merchant:b", 1).toByteArray();
    private static final UnknownFieldSet FIELD_40 = UnknownFieldSet.newBuilder()
            .addField(40, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();

    private int applied = 4;
    private long term = 1;
    private final FormatGate gate = new FormatGate(LATER, () -> applied, () -> term);

    static Stream<Arguments> unknown() {
        Parcel parcel = Parcel.newBuilder()
                .addSends(credit("shopper:a").toBuilder()
                        .setUnknownFields(FIELD_40)
                        .build()
                        .toByteString())
                .build();
        return Stream.of(
                Arguments.of(
                        Request.newBuilder().setUnknownFields(FIELD_40).build().toByteArray(), "field 40 of Request"),
                Arguments.of(
                        changed(closeKey("a", "k"), write -> write.setUnknownFields(FIELD_40))
                                .toByteArray(),
                        "field 40 of Write"),
                Arguments.of(
                        changed(
                                        decline("a", "k"),
                                        write -> write.getDeclineBuilder().setReasonValue(30))
                                .toByteArray(),
                        "value 30 of Decline.Reason"),
                Arguments.of(deliver(parcel).toByteArray(), "field 40 of Notice"),
                Arguments.of(new byte[] {24, 1}, "field 3 of Request"),
                Arguments.of(new byte[] {10, 5, 1}, "malformed protobuf"));
    }

    @ParameterizedTest(name = "{1}")
    @MethodSource("unknown")
    void whatALeaderRefusesStopsAReplicaOnlyInAStampedEntry(byte[] command, String finding) {
        assertThat(gate.objectionTo(command)).get().asString().contains(finding, "format 4");
        assertThatThrownBy(
                        () -> FormatGate.requireKnown(LATER, 7, gate.newBatch().build(), List.of(command)))
                .isInstanceOf(UnknownFormatException.class)
                .hasMessageContainingAll("entry 7", finding);
        FormatGate.requireKnown(LATER, 7, Batch.getDefaultInstance(), List.of(command));
    }

    /** Protobuf packs a list of numbers, which then has another wire type than one of them. */
    @Test
    void aSegmentWithGapsCanBeLoggedAsArchivedOnceEveryReplicaWouldTakeThat() {
        Request.Builder request = Request.newBuilder();
        request.getCommandBuilder()
                .getArchivedBuilder()
                .setSegment(1)
                .addGaps(4_096)
                .addGaps(8_192);
        byte[] command = request.build().toByteArray();

        assertThat(KnownCommands.OF_THIS_BUILD.unknownIn(command, 7)).contains("field 3 of Archived");
        assertThat(KnownCommands.OF_THIS_BUILD.unknownIn(command, 8)).isEmpty();
    }

    /** No replica puts such a checkout to another check. */
    @Test
    void whatReadsAsAFlatCheckoutIsInEveryFormat() {
        byte[] whole = changed(
                        transfer("shopper:a", "k", "merchant:b", 1),
                        write -> write.setEpoch(1)
                                .getCheckoutBuilder()
                                .setReference("r")
                                .setHoldS(1)
                                .setClearCart(true)
                                .setReservation(1))
                .toBuilder()
                .setAfterMs(1)
                .setSearchedBefore(1)
                .setSerial(ByteString.copyFrom(new byte[12]))
                .build()
                .toByteArray();
        int flat = 0;
        for (int change = 0; change < whole.length << Byte.SIZE; change++) {
            byte[] command = whole.clone();
            command[change >> Byte.SIZE] = (byte) change;
            if (FlatCheckout.of(command, new FieldWriter()) != null) {
                flat++;
                assertThat(KnownCommands.OF_THIS_BUILD.unknownIn(command, KnownCommands.BASE_FORMAT))
                        .isEmpty();
            }
        }
        assertThat(flat).isGreaterThan(whole.length);
    }

    @Test
    void aNewCommandIsAllowedOnceEveryReplicaKnowsItsFormat() {
        assertThatThrownBy(() -> gate.raiseTo(5, Map.of("store-1", 5, "store-2", 0)))
                .hasMessage("[store-2] have not said that they know format 5");
        assertThat(gate.objectionTo(TRANSFER)).isPresent();

        assertThat(gate.raiseTo(5, Map.of("store-1", 5, "store-2", 6)).getFormat())
                .isEqualTo(5);

        assertThat(gate.objectionTo(TRANSFER)).isEmpty();
        FormatGate.requireKnown(LATER, 8, gate.newBatch().build(), List.of(TRANSFER));
    }

    @Test
    void aRiseThatWasLostWithItsTermIsNotInForce() {
        Batch.Builder _ = gate.raiseTo(5, Map.of());
        term = 2;
        assertThat(gate.newBatch().getFormat()).isEqualTo(4);
        applied = 5;
        assertThat(gate.newBatch().getFormat()).isEqualTo(5);
    }

    @Test
    void theFormatNeitherFallsNorPassesThisBuild() {
        assertThatThrownBy(() -> gate.raiseTo(2, Map.of())).hasMessageContaining("format 4 is in force");
        assertThatThrownBy(() -> gate.raiseTo(6, Map.of("store-1", 6))).hasMessageContaining("none after 5");
    }

    @Test
    void everyEarlierBuildStopsAtTheRise() {
        Batch rise = gate.raiseTo(5, Map.of()).build();

        assertThatThrownBy(() -> FormatGate.requireKnown(
                        new KnownCommands(Map.of(4, KnownCommands.FORMAT_4)), 9, rise, List.of()))
                .hasMessageStartingWith("entry 9 of the log is in format 5, and this build reads formats 1 to "
                        + KnownCommands.NEWEST_FORMAT);
        assertThat(rise.getCommandsCount()).isOne();
        assertThatThrownBy(() -> Fence.inTime(rise, 0)).isInstanceOf(IndexOutOfBoundsException.class);
    }
}
