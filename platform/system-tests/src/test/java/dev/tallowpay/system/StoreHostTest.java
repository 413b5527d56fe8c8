package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Directory;
import dev.tallowpay.cluster.Topology;
import dev.tallowpay.cluster.change.Reshaping;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The host s has every replica, and so every vote on the map. The host g has the other tiers. */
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
    void anApplyThatEndsWithTheReplicasAtTwoAddressesCanBeRepeated() throws IOException {
        Path next = storeAt("127.0.0.4");
        Cluster s = Cluster.open(dir.resolve("s"));
        Reshaping first = new Reshaping(s, Topology.load(next.toString()), Set.of(), said -> {
            if (said.startsWith("Restarting store-0")) {
                s.kill(List.of(s.slot("store-0")));
                throw new CancellationException();
            }
        });
        assertThatThrownBy(first::run).isInstanceOf(CancellationException.class);

        // The other host has no folder of the store's to fall back on.
        new Directory(Cluster.open(dir.resolve("g"))).change(map -> map);
        tallowpay("apply", "--dir", s.dir(), "--topology", next).ok();

        assertThat(Cluster.open(s.dir()).map().inForce(Tier.STORE))
                .extracting(Posting::address)
                .containsOnly("127.0.0.4");
    }

    @Test
    void applyStartsTheReplicasOfItsOwnMachine() {
        Cluster s = Cluster.open(dir.resolve("s"));
        s.kill(s.localSlots());

        tallowpay("apply", "--dir", s.dir()).ok();

        assertThat(s.localSlots()).hasSize(3).allMatch(s::runs);
    }

    private Path storeAt(String address) throws IOException {
        return Files.writeString(dir.resolve("t.yaml"), """
                {gateway: 1, pricing: 1, ledger: 1, store: 3, base_port: %d,
                 hosts: {g: {address: 127.0.0.2, tiers: [gateway, pricing, ledger]}, s: {address: %s, tiers: [store]}}}
                """.formatted(basePort, address));
    }
}
