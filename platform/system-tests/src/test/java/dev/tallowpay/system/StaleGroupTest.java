package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.NodeStatus;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A new store group that slept while its plan was taken back and the token key was retired. */
class StaleGroupTest extends CommandTest {
    @Test
    void itIsListedOnlyOnceTwoOfItsHostsHaveTheKey() throws IOException {
        Path a = dir.resolve("a");
        int port = freeBasePort();
        Path small = shape(port, "b", "c");
        Path large = shape(port, "b", "c", "d", "e", "f");
        tallowpay("init", "--dir", a, "--topology", small).ok();
        List.of("b", "c", "d", "e", "f").forEach(host -> copy(a, dir.resolve(host)));
        upOnHosts("a", "b", "c");
        killOnceItSays("To add", "apply", "--dir", a, "--topology", large);
        List<ProcessHandle> replicas = new ArrayList<>();
        for (String host : List.of("d", "e", "f")) {
            killOnceItSays("Starting store", "apply", "--dir", dir.resolve(host), "--host", host, "--topology", large);
            Cluster arriving = on(host);
            arriving.start(arriving.localSlots());
            replicas.add(process(arriving, arriving.localSlots().getFirst().name()));
        }
        Eventually.until(
                "the new group",
                () -> List.of("d", "e", "f").stream()
                        .allMatch(host -> on(host).status().getFirst().state() == NodeStatus.State.READY));
        replicas.forEach(replica -> Shell.run("kill", "-STOP", replica.pid()).ok());
        try {
            tallowpay("apply", "--dir", a, "--topology", small).ok();
            rotateOn("a", "b", "c");
            killOnceItSays("To add", "apply", "--dir", a, "--topology", large);
        } finally {
            replicas.forEach(
                    replica -> Shell.run("kill", "-CONT", replica.pid()).ok());
        }

        killOnceItSays("(has not confirmed the token key)", "apply", "--dir", a, "--topology", large);
        assertThat(Cluster.open(a).map().inForce(Tier.STORE)).hasSize(3);

        for (String host : List.of("d", "e")) {
            tallowpay("down", "--dir", dir.resolve(host)).ok();
            copy(a.resolve("token.key"), dir.resolve(host).resolve("token.key"));
        }
        together(
                List.of("apply", "--dir", dir.resolve("d"), "--topology", large),
                List.of("apply", "--dir", dir.resolve("e"), "--topology", large));
        assertThat(on("d").map().inForce(Tier.STORE)).hasSize(6);
    }

    private Cluster on(String host) {
        return Cluster.open(dir.resolve(host)).onHost(host);
    }

    private void rotateOn(String... hosts) throws IOException {
        for (String host : hosts) {
            Files.writeString(dir.resolve(host).resolve("token.key.next"), "n".repeat(32));
        }
        for (String host : hosts) {
            tallowpay("rotate", "--dir", dir.resolve(host), "token").ok();
        }
        for (String host : hosts) {
            tallowpay("rotate", "--dir", dir.resolve(host), "token", "--retire").ok();
        }
    }

    /** Host a has every tier, and each of the others one replica. */
    private Path shape(int port, String... others) throws IOException {
        String hosts = List.of(others).stream()
                .map(host -> "%s: {address: 127.0.0.%s, tiers: [store]}".formatted(host, host.charAt(0) - 'a' + 2))
                .collect(Collectors.joining(", "));
        return Files.writeString(
                dir.resolve(others.length + ".yaml"),
                "{gateway: 1, pricing: 1, ledger: 1, store: %s, base_port: %s, hosts: {a: 127.0.0.2, %s}}"
                        .formatted(others.length + 1, port, hosts));
    }
}
