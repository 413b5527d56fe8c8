package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.start.Startup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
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
            new Startup(cluster).up();
            assertRefused("store-0 is running", "run", "--dir", d, "store-0");

            Process ledger = children.get(cluster.slots().indexOf(cluster.slot("ledger-0")));
            ledger.destroy();
            assertThat(ledger.waitFor()).isEqualTo(143);
            assertThat(dir.resolve("ledger-0.out")).content().contains("started as pid " + ledger.pid(), "\"stopped\"");
            assertThat(d.resolve("logs").toFile().list()).containsExactlyInAnyOrder("agent.log", "control-0.log");
            for (String name : List.of("agent", "control-0")) {
                children.addFirst(run(d, name));
                Eventually.until(
                        name + " to be taken over",
                        () -> cluster.pid(cluster.daemon(name))
                                .equals(OptionalLong.of(children.getFirst().pid())));
            }
            assertThat(mode(d.resolve("store-0/log"))).isEqualTo("rwx------");

            tallowpay("down", "--dir", d).ok();
            assertThat(children.getLast().waitFor()).isEqualTo(143);
        } finally {
            children.forEach(Process::destroyForcibly);
        }
    }

    @Test
    void runningOneNodeDoesNotMakeAFolderOneOfTheHostsThatItPlays() throws IOException {
        Path d = dir.resolve("d");
        Path topology = Files.writeString(
                dir.resolve("t.yaml"),
                "{gateway: 1, pricing: 2, ledger: 1, store: 3, hosts: {a: 127.0.0.2, b: {address: 127.0.0.3, tiers: [pricing]}}}");
        tallowpay("up", "--dir", d, "--topology", topology).ok();
        Cluster cluster = Cluster.open(d);
        ProcessHandle onB = process(cluster, "pricing-1");
        tallowpay("stop", "--dir", d, "ledger-0").ok();
        run(d, "ledger-0");
        Eventually.until(
                "the ledger to start",
                () -> cluster.pid(cluster.slot("ledger-0")).isPresent());

        tallowpay("apply", "--dir", d).ok();

        assertThat(Cluster.open(d).host()).isEmpty();
        assertThat(onB.isAlive()).isTrue();
    }

    private Process run(Path d, String node) throws IOException {
        return new ProcessBuilder(Shell.ROOT.resolve("tallowpay").toString(), "run", "--dir", d.toString(), node)
                .redirectOutput(dir.resolve(node + ".out").toFile())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }
}
