package dev.tallowpay.adapters.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.ManagedChannelBuilder;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** To drop a connection's packets takes root, so harness/finds/clients-grpc-keeps-silent-connection does that. */
class KeepAliveTest {
    private final ManagedChannelBuilder<?> builder = ManagedChannelBuilder.forTarget("127.0.0.1:9090");

    @Test
    void aGuardedChannelPingsAsOftenAsAStockServerAllows() {
        assertGuardedPingsAfter(Duration.ofMinutes(5));
    }

    @Test
    void theApplicationsOwnTimeStands() {
        builder.keepAliveTime(30, TimeUnit.SECONDS);

        assertGuardedPingsAfter(Duration.ofSeconds(30));
    }

    private void assertGuardedPingsAfter(Duration time) {
        GrpcGuard.channel(builder);

        assertThat(builder).hasFieldOrPropertyWithValue("keepAliveTimeNanos", time.toNanos());
    }
}
