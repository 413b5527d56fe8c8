package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.callers.Quotas;
import dev.tallowpay.overload.admission.Remark;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedQuotasTest {
    private static final String CALLER = "merchant:m";
    private static final int TOPICS_OF_0_5 = 4;

    /** One of that release may come back, or have been down when the limit was set. */
    @ParameterizedTest
    @ValueSource(ints = {3, 40})
    void allGatewaysHearWhatOneLetInAndRelease05CanPassOverIt(int gateways) {
        var bench = new EdgeBench(gateways);
        List<Quotas> all = new ArrayList<>();
        for (int gateway = 0; gateway < gateways; gateway++) {
            all.add(new Quotas());
            all.getLast().use(Map.of(CALLER, 1));
            bench.edge(gateway).share(all.getLast());
        }
        bench.wiretap = SharedQuotasTest::readAsRelease05Does;
        bench.runUntil(SECOND);

        assertThat(all.getFirst().take(CALLER, bench.nanos())).isZero();
        assertThat(all.getFirst().take(CALLER, bench.nanos())).isZero();
        bench.runUntil(SECOND + SECOND / 5);

        assertThat(all).allMatch(quotas -> quotas.take(CALLER, bench.nanos()) > 0);
    }

    private static void readAsRelease05Does(byte[] message) {
        for (ByteBuffer items = ByteBuffer.wrap(message).position(1); items.hasRemaining(); ) {
            int origin = items.getInt();
            assertThat(items.position(items.position() + Long.BYTES).get()).isLessThan((byte) TOPICS_OF_0_5);
            byte[] news = new byte[items.getInt()];
            items.get(news);
            Remark.on(ByteBuffer.wrap(news))
                    .ifPresent(report -> assertThat(report.server()).isEqualTo(origin));
        }
    }
}
