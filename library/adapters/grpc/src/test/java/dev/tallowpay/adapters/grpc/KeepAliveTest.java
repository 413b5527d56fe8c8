package dev.tallowpay.adapters.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.ManagedChannelBuilder;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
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

    /** Expected to fail: a builder keeps the same value for "never set" and "turned off". It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void oneThatTheApplicationTurnedOffBeforehandIsStillTurnedOn() {
        builder.keepAliveTime(Long.MAX_VALUE, TimeUnit.NANOSECONDS);

        assertGuardedPingsAfter(Duration.ofMinutes(5));
    }

    private void assertGuardedPingsAfter(Duration time) {
        GrpcGuard.channel(builder);

        assertThat(builder).hasFieldOrPropertyWithValue("keepAliveTimeNanos", time.toNanos());
    }
}
