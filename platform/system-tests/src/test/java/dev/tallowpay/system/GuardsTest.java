package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.security.auth.module.UnixSystem;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.remote.Departure;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The operator's guards, where each node by itself would say that all is well. */
class GuardsTest extends CommandTest {
    @Test
    void besideADiskThatHangsNoOtherReplicaIsStoppedAndASecondFailsTheCheck() throws IOException {
        Shell.require("strace");
        Shell.require("root, to trace another process", new UnixSystem().getUid() == 0);
        Path d = dir.resolve("d");
        try (TestCluster running = TestCluster.up(d, "tiny")) {
            Cluster cluster = running.control();
            Slot leader = running.leader(0);
            List<Slot> followers = cluster.slots(Tier.STORE).stream()
                    .filter(slot -> !slot.equals(leader))
                    .toList();

            try (var _ = HungSyncs.of(cluster, followers.getFirst())) {
                Shell.Result refused =
                        tallowpay("stop", "--dir", d, followers.getLast().name());
                assertThat(refused.exitCode()).isEqualTo(1);
                assertThat(refused.err()).contains("would lose its majority");
                Eventually.until(
                        "the disk to be named",
                        () -> facts(cluster, followers.getFirst())
                                .path("disk_failing")
                                .asBoolean());

                try (var _ = HungSyncs.of(cluster, followers.getLast())) {
                    Shell.Result check = tallowpay("status", "--dir", d, "--check");
                    assertThat(check.exitCode()).isEqualTo(1);
                    assertThat(check.err()).contains("Store group 0 takes no writes");
                }
            }
        }
    }

    @Test
    void aReplicaThatOneCommandHasClaimedIsGoneForTheNext() {
        Path d = dir.resolve("d");
        try (TestCluster running = TestCluster.up(d, "tiny")) {
            Cluster cluster = running.control();
            Slot first = cluster.slot("store-0");
            Eventually.until(
                    "the claim",
                    () -> new Departure(cluster, List.of(first)).claim().isEmpty());

            assertThat(tallowpay("stop", "--dir", d, "store-1").exitCode()).isEqualTo(1);
            assertThat(facts(cluster, cluster.slot("store-1")).has("leaving")).isFalse();

            tallowpay("stop", "--dir", d, "store-0").ok();
            for (String other : List.of("store-1", "store-2")) {
                Eventually.until(
                        other + " to miss it",
                        () -> facts(cluster, cluster.slot(other))
                                .path("unheard")
                                .toString()
                                .equals("[\"store-0\"]"));
            }
        }
    }

    private static JsonNode facts(Cluster cluster, Slot slot) {
        return cluster.status(List.of(slot)).getFirst().facts();
    }

    private record HungSyncs(Process tracer) implements AutoCloseable {
        static HungSyncs of(Cluster cluster, Slot replica) throws IOException {
            Path said = Files.createTempFile(cluster.dir().getParent(), "strace", ".log");
            String command =
                    "strace -f -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=300s -p "
                            + cluster.pid(replica).orElseThrow();
            var hung = new HungSyncs(new ProcessBuilder(command.split(" ", -1))
                    .redirectError(said.toFile())
                    .start());
            Eventually.until(
                    "strace to attach",
                    () -> Shell.run("grep", "-q", "attached", said).exitCode() == 0);
            return hung;
        }

        @Override
        public void close() {
            tracer.destroyForcibly().onExit().join();
        }
    }
}
