package dev.tallowpay.domain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestsTest {
    /** Stored keys hold fingerprints, so a new recipe would turn their replays into mismatches. */
    @Test
    void theFingerprintIsFixedAndCoversOnlyTheOperation() {
        Request.Builder request =
                setPrice("a", 1).setCaller("merchant:m").setKey("k").setRequestId("r");

        assertThat(HexFormat.of().formatHex(Requests.fingerprint(request).toByteArray()))
                .isEqualTo("e430a3f48e9ff74e9c9f619372995212");
        assertThat(Requests.fingerprint(setPrice("a", 2))).isNotEqualTo(Requests.fingerprint(request));
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MIN_VALUE, -1, 0, Limits.MAX_AMOUNT + 1, Long.MAX_VALUE})
    void amountsOutOfRangeAreNamed(long amount) {
        assertThat(Requests.fault(setPrice("a", amount))).startsWith("price must be");
        assertThat(Requests.fault(Request.newBuilder()
                        .setTopUp(TopUp.newBuilder().setShopper("s").setAmount(amount))))
                .startsWith("amount must be");
        assertThat(Requests.fault(Request.newBuilder()
                        .setRefund(Refund.newBuilder().setOrderId("o").setAmount(amount))))
                .startsWith("amount must be");
    }

    @Test
    void namesAreMeasuredInBytesAndCannotAliasOthers() {
        assertThat(Requests.fault(setPrice("é".repeat(64), 1))).isNull();
        assertThat(Requests.fault(setPrice("🍵", 1))).isNull();
        for (String sku : List.of("", "é".repeat(65), "a\0b", "a\n", "🍵".substring(1))) {
            assertThat(Requests.fault(setPrice(sku, 1))).startsWith("sku must be");
        }
        assertThat(Requests.subjectFault("shopper:ann")).isNull();
        for (String subject : List.of("shopper:", "catalog:0", "merchant:a\0b")) {
            assertThat(Requests.subjectFault(subject)).isNotNull();
        }
    }

    private static Request.Builder setPrice(String sku, long price) {
        return Request.newBuilder()
                .setSetPrice(SetPrice.newBuilder().setSku(sku).setPrice(price));
    }
}
