package dev.tallowpay.store.trust;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ForgottenTermsTest {
    /** The acceptance after the first leap may have gone back, and a witness may still know of the writes that followed it. */
    @Test
    void aLeapServesOnlyTheAcceptanceThatItWasMadeFor() {
        World world = new World(0);
        world.machines().forEach(Machine::start);
        world.time.runUntil(() -> !world.leaders().isEmpty());
        SimulatedReplica leader = world.leaders().getFirst();
        ForgottenTerms terms = new ForgottenTerms(leader.raft, 0, leader.watermark);

        assertThat(terms.leap(world.wallMillis())).isTrue();
        long first = leader.raft.term();
        world.skipWallClock(Duration.ofSeconds(20));
        assertThat(terms.leap(world.wallMillis())).isFalse();
        world.skipWallClock(Duration.ofMinutes(2));
        assertThat(terms.leap(world.wallMillis())).isTrue();

        assertThat(ForgottenTerms.acceptedBetween(first + 100, leader.raft.term()))
                .isTrue();
    }
}
