package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.admin.NodeStatus;
import dev.tallowpay.cluster.change.Reshaping;
import dev.tallowpay.cluster.process.Launch;
import dev.tallowpay.cluster.remote.ApiClient;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.files.Folders;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The host s has every replica, and so the control group. The host g has the other tiers. */
class StoreHostTest extends CommandTest {
    private int basePort;

    @BeforeEach
    void startBothHosts() throws IOException {
        basePort = freeBasePort();
        tallowpay("init", "--dir", dir.resolve("g"), "--topology", storeAt("127.0.0.3"))
                .ok();
        copy(dir.resolve("g"), dir.resolve("s"));
        upOnHosts("g", "s");
    }

    @Test
    void theHostComesBackAtAnotherAddress() throws IOException {
        Path next = storeAt("127.0.0.4");
        assertRefused("run 'down' there", "apply", "--dir", dir.resolve("s"), "--topology", next);
        tallowpay("down", "--dir", dir.resolve("s")).ok();

        tallowpay("up", "--dir", dir.resolve("s"), "--topology", next).ok();

        tallowpay("books", "--dir", dir.resolve("g")).ok();
        assertThat(Cluster.open(dir.resolve("g")).slots(Tier.STORE))
                .extracting(slot -> slot.host().address())
                .containsOnly("127.0.0.4");
    }

    @Test
    void applyStartsTheReplicasOfItsOwnMachine() {
        Cluster s = Cluster.open(dir.resolve("s"));
        s.killAll();

        tallowpay("apply", "--dir", s.dir()).ok();

        assertThat(s.localSlots()).hasSize(3).allMatch(slot -> s.pid(slot).isPresent());
    }

    @Test
    void aNewNodeIsNotListedWhileItsCallersCannotReachIt() throws IOException {
        Path wrongNames = Files.writeString(dir.resolve("hosts"), "127.0.0.9 localhost\n");
        Cluster g = Cluster.open(dir.resolve("g"))
                .launching(_ -> new Launch(
                        Launch.PRODUCTION.mainClass(),
                        List.of("-Djdk.net.hosts.file=" + wrongNames),
                        Map.of(),
                        List.of()));
        g.killAll();
        new Startup(g).up();
        Path next = storeAt("127.0.0.3");
        Files.writeString(
                next,
                Files.readString(next)
                        .replace("pricing: 1", "pricing: 2")
                        .replace("}}}", "}, p: {address: localhost, tiers: [pricing]}}}"));
        Path p = Files.createDirectory(dir.resolve("p"));
        Shell.run(
                        "cp",
                        "-a",
                        g.dir().resolve("view"),
                        g.dir().resolve("topology.yaml"),
                        g.dir().resolve("link.key"),
                        p)
                .ok();
        Reshaping apply = new Reshaping(Cluster.open(p).asHost("p"), Topology.load(next.toString()), said -> {
            if (said.contains("yet to reach")) {
                throw new CancellationException(said);
            }
        });

        assertThatThrownBy(apply::run).hasMessageContaining("gateway-0 on g has yet to reach pricing-1 at localhost");
        Eventually.until(
                "the new node to be ready",
                () -> Cluster.open(p).status().getFirst().state() == NodeStatus.State.READY);
        assertThat(tallowpay("status", "--dir", p).ok()).contains("gateway-0 on g has yet to reach pricing-1");
        Cluster arriving = Cluster.open(p);
        assertThat(arriving.layout().isArriving(arriving.slot("pricing-1"))).isTrue();
        g.killAll();
    }

    @Test
    void upNamesALossOnAHostWithoutTheGroupsLeader() throws IOException {
        Path s = dir.resolve("s");
        tallowpay("down", "--dir", s).ok();
        copy(s, dir.resolve("old"));
        upOnHosts("s");
        closeAKey();
        tallowpay("down", "--dir", s).ok();
        for (String store : List.of("store-0", "store-1", "store-2")) {
            Folders.delete(s.resolve(store));
            copy(dir.resolve("old").resolve(store), s.resolve(store));
        }

        assertLossIsNamed();
    }

    @Test
    void aLedgersFolderBearsWitnessToWhatACopyOfTheStoresHasConfirmed() {
        Path s = dir.resolve("s");
        tallowpay("down", "--dir", s).ok();
        copy(s, dir.resolve("trial"));
        tallowpay("up", "--dir", dir.resolve("trial")).ok();
        closeAKey();
        tallowpay("down", "--dir", dir.resolve("g")).ok();
        tallowpay("down", "--dir", dir.resolve("trial")).ok();

        assertLossIsNamed();

        tallowpay("accept-loss", "--dir", s, 0).ok();
        tallowpay("down", "--dir", dir.resolve("g")).ok();
        tallowpay("down", "--dir", s).ok();
        upOnHosts("g", "s");
    }

    private void closeAKey() {
        Cluster g = Cluster.open(dir.resolve("g"));
        try (ApiClient api = new ApiClient(g)) {
            Eventually.until("a key to be closed", () -> {
                try {
                    return api.send(g.slot("gateway-0"), "shopper:ann", "POST /v1/keys/k/close", "")
                                    .statusCode()
                            == 200;
                } catch (IOException unanswered) {
                    return false;
                }
            });
        }
    }

    private void assertLossIsNamed() {
        tallowpay("start", "--dir", dir.resolve("s"), "store-0", "store-1", "store-2")
                .ok();
        Shell.Result up = tallowpay("up", "--dir", dir.resolve("g"));
        assertThat(up.err()).contains("Store group 0 has lost history");
        assertThat(up.exitCode()).isEqualTo(1);
    }

    private Path storeAt(String address) throws IOException {
        return Files.writeString(dir.resolve("t.yaml"), """
                {gateway: 1, pricing: 1, ledger: 1, store: 3, base_port: %s,
                 hosts: {g: {address: 127.0.0.2, tiers: [gateway, pricing, ledger]}, s: {address: %s, tiers: [store]}}}
                """.formatted(basePort, address));
    }
}
