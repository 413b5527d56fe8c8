package dev.tallowpay.store.history.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import dev.tallowpay.store.api.v4.Block;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.SettledKey;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class WireFieldsTest {
    private static final int LAST_WITH_A_SHORT_TAG = 15;

    static Stream<FieldDescriptor> steppedThrough() {
        return Stream.of(
                        Block.getDescriptor(),
                        OwnerHistory.getDescriptor(),
                        Entry.getDescriptor(),
                        SettledKey.getDescriptor(),
                        Party.getDescriptor())
                .flatMap(message -> message.getFields().stream());
    }

    /** It checks neither, and would misread sealed history without a word. */
    @ParameterizedTest
    @MethodSource("steppedThrough")
    void everyFieldOfABlockHasAShortTagAndIsAVarintOrHasALength(FieldDescriptor field) {
        assertThat(field.getNumber()).isLessThanOrEqualTo(LAST_WITH_A_SHORT_TAG);
        assertThat(field.getLiteType().getWireType())
                .isIn(WireFormat.WIRETYPE_VARINT, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 127, 128, 16_384, Long.MAX_VALUE, -1})
    void itStepsOverNumbersAndLengthsOfAnySize(long number) {
        int length = (int) Long.remainderUnsigned(number, 20_000);
        byte[] entry = Entry.newBuilder()
                .setReference("r".repeat(length))
                .setReservation(number)
                .setTransitMs(1)
                .build()
                .toByteArray();
        WireFields fields = new WireFields(entry, 0, entry.length);

        assertThat(fields.next()).isTrue();
        assertThat(fields.until - fields.from).isEqualTo(length);
        assertThat(fields.next()).isTrue();
        assertThat(fields.varint).isEqualTo(number);
        assertThat(fields.next()).isTrue();
        assertThat(fields.number).isEqualTo(Entry.TRANSIT_MS_FIELD_NUMBER);
        assertThat(fields.next()).isFalse();
    }
}
