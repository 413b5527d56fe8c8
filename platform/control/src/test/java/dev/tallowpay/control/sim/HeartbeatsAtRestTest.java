package dev.tallowpay.control.sim;

import static dev.tallowpay.control.sim.World.MILLIS;
import static dev.tallowpay.control.sim.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.control.plan.Topologies;
import dev.tallowpay.control.wire.Endpoint;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Tier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pricing nodes and ledgers, which are most of a cluster, report half as often while nothing changes. */
final class HeartbeatsAtRestTest {
    private record Beat(int node, Endpoint to) {}

    private final List<Beat> beats = new ArrayList<>();

    private Sim atRest(long seed) {
        Sim sim = Sim.of(seed, Topologies.spec("a b c", 1, 3));
        sim.world.runFor(10 * SECONDS + seed * 130 * MILLIS);
        sim.network.wiretap = (to, envelope) -> {
            if (envelope.hasHeartbeat() && !envelope.getHeartbeat().hasHost()) {
                beats.add(new Beat(envelope.getHeartbeat().getNode(), to));
            }
        };
        return sim;
    }

    @Test
    void theyReportOnceASecondAndTheOthersTwice() {
        Sim sim = atRest(1);

        sim.world.runFor(20 * SECONDS);

        List<Integer> senders = beats.stream().map(Beat::node).toList();
        for (Node node : sim.cluster().nodes(_ -> true)) {
            boolean rests = node.getTier() == Tier.PRICING || node.getTier() == Tier.LEDGER;
            assertThat(Collections.frequency(senders, node.getId()))
                    .as("%s", node.getTier())
                    .isEqualTo(rests ? 20 : 40);
        }
    }

    /** An election takes 0.35 s at least, and its winner listens for 1.5 s. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void theNextLeaderHearsThemBeforeItDecidesAnything(long seed) {
        Sim sim = atRest(seed);

        sim.leader().orElseThrow().kill();
        sim.world.runFor(1_550 * MILLIS);

        Endpoint heir = sim.leader().orElseThrow().env.self();
        for (Node node : sim.cluster().nodes(Tier.PRICING)) {
            assertThat(beats).contains(new Beat(node.getId(), heir));
        }
    }
}
