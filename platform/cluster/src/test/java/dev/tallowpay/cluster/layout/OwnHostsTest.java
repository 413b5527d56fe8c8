package dev.tallowpay.cluster.layout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.topology.Host;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class OwnHostsTest {
    private static final List<Host> HOSTS =
            List.of(host("a", "localhost"), host("b", "127.0.0.3"), host("c", "192.0.2.1"));

    @Test
    void aFolderWithoutAHostsNameDoesNotTakeOtherMachinesNodesForItsOwn() {
        assertThat(new OwnHosts(Optional.empty()).among(HOSTS)).containsExactlyInAnyOrder("a", "b");
    }

    @Test
    void aFolderWithOneIsThatHostAlone() {
        assertThat(new OwnHosts(Optional.of("b")).among(HOSTS)).containsExactly("b");
    }

    private static Host host(String name, String address) {
        return new Host(name, address, Host.LOCAL.tiers(), "");
    }
}
