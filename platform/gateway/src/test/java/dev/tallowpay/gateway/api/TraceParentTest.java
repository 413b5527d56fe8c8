package dev.tallowpay.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.rpc.Trace;
import io.netty.util.AsciiString;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TraceParentTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "00-0af7651916cd43dd8448eb211c80319c-0000000000000000-01",
                "00-0af7651916cd43dd8448eb211c80319c-0000000000000000-00",
                "00-0AF7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01",
                "00-0af7651916cd43dd8448eb211c80319c-B7AD6b7169203331-01",
                "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-0F"
            })
    void capitalsOrAParentOfZerosMakeTheHeaderInvalid(String header) {
        assertThat(TraceParent.read(AsciiString.of(header))).isEqualTo(Trace.NONE);
    }
}
