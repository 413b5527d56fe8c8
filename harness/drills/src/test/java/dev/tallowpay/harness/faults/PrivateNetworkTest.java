package dev.tallowpay.harness.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.harness.faults.PrivateNetwork.Detour;
import dev.tallowpay.harness.faults.PrivateNetwork.Way;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each case runs in a JVM of its own, inside a fresh namespace, on connections that were open before the fault. */
@Timeout(120)
class PrivateNetworkTest {
    private static final String SERVER = "127.1.0.1";
    private static final String VICTIM = "127.2.0.1";
    private static final String BYSTANDER = "127.2.0.2";
    private static final Duration DELAY = Duration.ofMillis(150);
    private static final List<Way> VICTIM_TO_SERVER = List.of(new Way(Set.of(VICTIM), Set.of(SERVER)));

    private record Connection(Socket client, Socket server) {}

    @ParameterizedTest
    @ValueSource(
            strings = {"drop", "hold", "delay", "reset", "drop under delay", "hold under delay", "delay under delay"})
    void hitsTheChosenLinkAndNoOther(String fault) throws Exception {
        List<String> command = new ArrayList<>(Needs.orSkip(PrivateNetwork::launcher));
        command.addAll(Needs.java(PrivateNetworkTest.class));
        command.add(fault);
        Process inside = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(inside.getInputStream().readAllBytes(), UTF_8);
        assertThat(inside.waitFor()).as(output).isZero();
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        PrivateNetwork network = PrivateNetwork.enter();
        assertThatThrownBy(PrivateNetwork::enter).hasMessageContaining("only in a fresh network namespace");
        Connection victim = connect(VICTIM);
        Connection bystander = connect(BYSTANDER);
        switch (arguments[0]) {
            case "drop" -> blocksOneWay(network.drop(VICTIM_TO_SERVER), victim, bystander);
            case "hold" -> blocksOneWay(network.delay(VICTIM_TO_SERVER, Lifetime.FOREVER), victim, bystander);
            case "delay" -> delays(network.delay(VICTIM_TO_SERVER, DELAY), DELAY, victim);
            case "drop under delay" -> {
                Detour delay = network.delay(VICTIM_TO_SERVER, DELAY);
                blocksOneWay(network.drop(VICTIM_TO_SERVER), victim, bystander);
                delays(delay, DELAY, victim);
            }
            case "hold under delay" -> {
                Detour delay = network.delay(VICTIM_TO_SERVER, DELAY);
                blocksOneWay(network.delay(VICTIM_TO_SERVER, Lifetime.FOREVER), victim, bystander);
                delays(delay, DELAY, victim);
            }
            case "delay under delay" -> {
                Detour first = network.delay(VICTIM_TO_SERVER, DELAY);
                delays(network.delay(VICTIM_TO_SERVER, DELAY), DELAY.multipliedBy(2), victim);
                delays(first, DELAY, victim);
            }
            default -> {
                assertThat(network.reset(VICTIM_TO_SERVER)).isEqualTo(1);
                assertThatThrownBy(victim.server().getInputStream()::read).isInstanceOf(SocketException.class);
            }
        }
        assertDelivers(bystander.client(), bystander.server());
    }

    private static void delays(Detour detour, Duration least, Connection victim)
            throws IOException, InterruptedException {
        long began = System.nanoTime();
        assertDelivers(victim.client(), victim.server());
        assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(least);
        assertThat(detour.end()).isPositive();
    }

    private static void blocksOneWay(Detour detour, Connection victim, Connection bystander)
            throws IOException, InterruptedException {
        victim.client().getOutputStream().write(7);
        assertDelivers(victim.server(), victim.client());
        assertDelivers(bystander.client(), bystander.server());
        Thread.sleep(500);
        assertThat(victim.server().getInputStream().available()).isZero();

        assertThat(detour.end()).isPositive();
        assertThat(victim.server().getInputStream().read()).isEqualTo(7);
    }

    private static void assertDelivers(Socket from, Socket to) throws IOException {
        from.getOutputStream().write(1);
        assertThat(to.getInputStream().read()).isEqualTo(1);
    }

    private static Connection connect(String from) throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.ofLiteral(SERVER))) {
            Socket client =
                    new Socket(listener.getInetAddress(), listener.getLocalPort(), InetAddress.ofLiteral(from), 0);
            Socket server = listener.accept();
            client.setSoTimeout(30_000);
            server.setSoTimeout(30_000);
            return new Connection(client, server);
        }
    }
}
