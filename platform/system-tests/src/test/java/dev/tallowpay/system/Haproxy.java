package dev.tallowpay.system;

import static java.util.stream.Collectors.joining;

import dev.tallowpay.rpc.ReservedPorts;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** HAProxy with the shipped configuration, in which only the addresses are changed. */
record Haproxy(Process process, URI url) implements AutoCloseable {
    static Haproxy start(Path dir, List<String> gateways) throws IOException {
        return start(dir, gateways, shipped());
    }

    /** With the changes that the file's comments ask for when gateways use TLS. */
    static Haproxy startWithTls(Path dir, List<String> gateways, Path cluster) throws IOException {
        String options = shipped()
                .lines()
                .filter(line -> line.startsWith("#   ssl "))
                .findAny()
                .orElseThrow()
                .substring(1)
                .replace("/path/to/cluster", cluster.toString());
        return start(
                dir,
                gateways,
                shipped()
                        .replace("    default-server", "    default-server" + options)
                        .replace("# timeout connect", "timeout connect"));
    }

    private static String shipped() throws IOException {
        return Files.readString(Shell.ROOT.resolve("ops/haproxy.cfg"));
    }

    private static Haproxy start(Path dir, List<String> gateways, String text) throws IOException {
        Shell.require("haproxy");
        URI url = URI.create("http://127.0.0.1:" + ReservedPorts.onLoopback().getPort());
        String servers = IntStream.range(0, gateways.size())
                .mapToObj(index -> "server gateway-" + index + " " + gateways.get(index) + "$1")
                .collect(joining("\n"));
        Path config = Files.writeString(
                dir.resolve("haproxy.cfg"),
                text.replaceAll("server gateway-0 \\S+(.*)\\s+server gateway-1 .*", servers)
                        .replace("127.0.0.1:8000", url.getAuthority()));
        Process process = new ProcessBuilder("haproxy", "-db", "-n", "1000", "-f", config.toString())
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("haproxy.out").toFile())
                .start();
        Eventually.until("HAProxy", () -> listens(url));
        return new Haproxy(process, url);
    }

    private static boolean listens(URI url) {
        try (Socket socket = new Socket(url.getHost(), url.getPort())) {
            return socket.isConnected();
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }
}
