package dev.tallowpay.store.requests;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Terms;
import dev.tallowpay.store.state.Build;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlatCheckoutTest {
    /** The long way gives the same answers, so no other test would notice. */
    @ParameterizedTest
    @ValueSource(strings = {"order 1", "5f0c1b1e-8d53-4c5e-9a36-0e6f1f1d2c3b", "AAAABBBBCCCCDDDD"})
    void anOrdinaryCheckoutTakesTheShortWayBeforeAndAfterTheLog(String key) {
        Request sent = Build.transfer("shopper:ann", key, "merchant:m", 7);
        ByteString serial = Names.serial(Names.text(key));
        for (Request request : List.of(
                sent, sent.toBuilder().setSearchedBefore(0).setSerial(serial).build())) {
            assertThat(FlatCheckout.of(request.toByteArray(), new FieldWriter()))
                    .isNotNull()
                    .returns(7L, FlatCheckout::total)
                    .returns(serial.toByteArray(), FlatCheckout::serial);
        }
    }

    @Test
    void aRecordHasAllOfItsRequest() {
        Request sent = Build.changed(
                        Build.transfer(
                                "shopper:" + "é".repeat(123), "k".repeat(40_001), "merchant:" + "m".repeat(246), 7),
                        write -> write.setEpoch(-1)
                                .getCheckoutBuilder()
                                .setReference("r".repeat(100_000))
                                .setHoldS(-1)
                                .setClearCart(true)
                                .setReservation(-1)
                                .setTerms(Terms.newBuilder().setOperator("o").setTotal(7)))
                .toBuilder()
                .setOpeningCredit(StoreLimits.AMOUNT)
                .setAfterMs(1L << 47)
                .build();
        byte[] record = requireNonNull(recordOf(sent)).record();

        assertThat(RequestChecks.parse(record))
                .isEqualTo(sent.toBuilder().setSearchedBefore(9).build());
        assertThat(RequestHeads.afterMs(record)).isEqualTo(1L << 47);
        assertThat(RequestHeads.isCommand(record)).as("a caller may send it").isFalse();
    }

    @Test
    void whatARecordHasNoRoomForOrALeaderMustNotTrustTakesTheLongWay() {
        Request sent = Build.transfer("shopper:ann", "k", "merchant:m", 7);
        assertThat(List.of(
                        Build.transfer("shopper:ann", "?".repeat(70_000), "merchant:m", 7),
                        Build.changed(sent, write -> write.getKeyBuilder().setRequestId(Names.text("?".repeat(300)))),
                        sent.toBuilder()
                                .setSerial(ByteString.copyFrom(new byte[12]))
                                .build(),
                        sent.toBuilder().setSearchedBefore(99).build()))
                .allMatch(request -> recordOf(request) == null);
    }

    private static @Nullable FlatCheckout recordOf(Request request) {
        return FlatCheckout.ofRequest(request.toByteArray(), 9, new FieldWriter());
    }
}
