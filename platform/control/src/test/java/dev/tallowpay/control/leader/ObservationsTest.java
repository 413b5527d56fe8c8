package dev.tallowpay.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.control.plan.Charters;
import dev.tallowpay.control.plan.Topologies;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.wire.Heartbeat;
import dev.tallowpay.control.wire.LeaderReport;
import dev.tallowpay.control.wire.LogPosition;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.ReplicaReport;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ObservationsTest {
    private final Random random = new Random(1);
    private final Cluster cluster =
            new Cluster(Charters.found(Topologies.spec("a", 2, 3).build(), Keys.draw(random), 4, random));
    private final Observations heard = new Observations(() -> 0, List.of());

    @Test
    void aLeaderIsAWitnessOnlyOfGroupsThatHaveGivenItTheirMark() {
        report(0, LeaderReport.newBuilder().setMark(LogPosition.newBuilder().setIndex(1)));
        report(0, LeaderReport.newBuilder().setDoubt(1));
        report(1, LeaderReport.newBuilder().setDoubt(1));

        assertThat(heard.witnessed()).containsExactly(0);
    }

    private void report(int group, LeaderReport.Builder report) {
        Node leader = cluster.replicas(group).getFirst();
        heard.hear(
                cluster,
                cluster.endpoint(leader),
                Heartbeat.newBuilder()
                        .setNode(leader.getId())
                        .setReplica(ReplicaReport.newBuilder().setLeader(report))
                        .build());
    }
}
