package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Slot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForegroundTest extends CommandTest {
    @Test
    void aSupervisorRunsEveryNodeAsAChildOfItsOwn() throws Exception {
        Path d = dir.resolve("zwei Wörter");
        tallowpay("init", "--dir", d, "--topology", "tiny").ok();
        Cluster cluster = Cluster.open(d);
        List<Process> children = new ArrayList<>();
        try {
            for (Slot slot : cluster.slots()) {
                children.add(run(d, slot.name()));
            }
            for (Slot slot : cluster.slots()) {
                Eventually.until(
                        slot.name() + " to start", () -> cluster.pid(slot).isPresent());
                assertThat(cluster.pid(slot))
                        .hasValue(children.get(cluster.slots().indexOf(slot)).pid());
            }
            cluster.awaitReady(Duration.ofMinutes(2));
            assertRefused("store-0 is running", "run", "--dir", d, "store-0");

            Process ledger = children.get(cluster.slots().indexOf(cluster.slot("ledger-0")));
            ledger.destroy();
            assertThat(ledger.waitFor()).isEqualTo(143);
            assertThat(dir.resolve("ledger-0.out")).content().contains("started as pid " + ledger.pid(), "\"stopped\"");
            assertThat(d.resolve("logs")).isEmptyDirectory();
            assertThat(mode(d.resolve("store-0/log"))).isEqualTo("rwx------");

            tallowpay("down", "--dir", d).ok();
            assertThat(children.getLast().waitFor()).isEqualTo(143);
        } finally {
            children.forEach(Process::destroyForcibly);
        }
    }

    private Process run(Path d, String node) throws IOException {
        return new ProcessBuilder(Shell.ROOT.resolve("tallowpay").toString(), "run", "--dir", d.toString(), node)
                .redirectOutput(dir.resolve(node + ".out").toFile())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }
}
