package dev.tallowpay.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class GrantedLeasesTest {
    private long now;

    @Test
    void aLeaseThatWouldNotBeRenewedIsNamedUntilItsTermIsOver() {
        var leases = new GrantedLeases(() -> now);
        KeyPrints rotated = new KeyPrints("new", List.of("new", "old"), "old");
        leases.grant(new KeyPrints("old", List.of("old"), ""));
        now = TokenKeyLease.TERM.toNanos() - 1;
        leases.grant(rotated);

        assertThat(leases.outlived(rotated::equals)).containsExactly("old");
        now++;
        assertThat(leases.outlived(rotated::equals)).isEmpty();
    }
}
