package dev.tallowpay.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EdgeSettingsTest {
    @ParameterizedTest
    @CsvSource({"32, 0, 5", "32, 2048, 0", "96, 0, 48", "512, 10000, 256", "512, 32768, 154"})
    void waitingRequestsGetHalfOfTheHeapUnlessTheNodeAndItsConnectionsNeedIt(
            long heapMib, int connections, long queueMib) {
        assertThat(EdgeSettings.queueBytesOf(heapMib << 20, connections) >> 20).isEqualTo(queueMib);
    }
}
