package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.admin.NodeStatus;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.start.Startup;
import java.util.List;
import org.junit.jupiter.api.Test;

class ControlGroupDownTest extends CommandTest {
    @Test
    void checkoutsGoOnAndEachOtherNodeRestarts() {
        try (TestCluster cluster = TestCluster.up(dir.resolve("d"), "tiny")) {
            Cluster control = cluster.control();
            var member = control.daemon("control-0");
            Shoppers shoppers = new Shoppers(cluster);
            try (shoppers) {
                control.kill(List.of(member, control.localAgent().orElseThrow()));
                shoppers.awaitMore(20);

                for (Slot node : control.slots()) {
                    control.kill(List.of(node));
                    new Startup(control).start(List.of(node));
                    Eventually.until(
                            node.name() + " to be ready",
                            () -> control.status(List.of(node)).getFirst().state() == NodeStatus.State.READY);
                    shoppers.awaitMore(20);
                }
            }

            assertThat(control.pid(member)).isEmpty();
            Eventually.until(
                    "each checkout to be credited once",
                    () -> Shoppers.merchantsHave(cluster)
                            == shoppers.acknowledged().size());
        }
    }
}
