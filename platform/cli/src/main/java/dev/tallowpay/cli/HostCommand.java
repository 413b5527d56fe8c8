package dev.tallowpay.cli;

import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.host.HostProcess;
import dev.tallowpay.cluster.host.SecretsFolder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "host", description = "Runs all of one host in the foreground, as a container's main process.")
final class HostCommand implements Callable<Integer> {
    private static final int HIGHEST_PORT = 65_534;

    @Mixin
    private ClusterDir dir = new ClusterDir();

    @Option(names = "--name", required = true, paramLabel = "H", description = "This host's name in the topology.")
    private String name = "";

    @Option(
            names = "--secrets",
            required = true,
            paramLabel = "S",
            description =
                    "A folder with link.key, wrapping.key and the files of tls/, but for ca.key. It is only read.")
    private Path secrets = Path.of("");

    @Option(
            names = "--join",
            split = ",",
            paramLabel = "ADDRESS[:PORT]",
            description = "Other hosts, from which an empty folder learns the cluster. A name may stand for many.")
    private List<String> join = List.of();

    @Option(names = "--listen", paramLabel = "IP", description = "For joining hosts and probes. Default: 127.0.0.1.")
    private String listen = "127.0.0.1";

    @Option(names = "--port", paramLabel = "P", description = "For joining hosts; probes use the next. Default: 7400.")
    private int port = 7400;

    @Override
    public Integer call() throws IOException {
        HostProcess host = new HostProcess(dir.folder(), name);
        var address = new InetSocketAddress(listenAddress(), checked(port));
        List<InetSocketAddress> others = join.stream().map(this::other).toList();
        dir.toLaunch();
        host.run(new SecretsFolder(secrets), address, others);
        return ExitCode.OK;
    }

    private InetAddress listenAddress() {
        try {
            return InetAddress.ofLiteral(listen);
        } catch (IllegalArgumentException e) {
            throw new InputException("--listen: expected an IP address, found '" + listen + "'");
        }
    }

    private InetSocketAddress other(String text) {
        try {
            URI url = new URI(null, text.strip(), null, null, null).parseServerAuthority();
            return InetSocketAddress.createUnresolved(url.getHost(), url.getPort() < 0 ? port : checked(url.getPort()));
        } catch (URISyntaxException | IllegalArgumentException e) {
            throw new InputException("--join: expected ADDRESS or ADDRESS:PORT, found '" + text + "'");
        }
    }

    private static int checked(int port) {
        if (port < 1 || port > HIGHEST_PORT) {
            throw new InputException("expected a port from 1 to " + HIGHEST_PORT + ", found " + port);
        }
        return port;
    }
}
