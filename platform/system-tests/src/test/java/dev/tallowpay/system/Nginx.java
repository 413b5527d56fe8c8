package dev.tallowpay.system;

import static java.util.stream.Collectors.joining;

import dev.tallowpay.rpc.ReservedPorts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;

/** nginx with the shipped configuration, in which only the addresses are changed. */
record Nginx(Process process, URI url) implements AutoCloseable {
    private static final Path STREAM_MODULE = Path.of("/usr/lib/nginx/modules/ngx_stream_module.so");

    static Nginx start(Path dir, List<String> gateways) throws IOException {
        return start(dir, gateways, "access_log off;");
    }

    static Nginx start(Path dir, List<String> gateways, String logging) throws IOException {
        return start(dir, gateways, logging, UnaryOperator.identity());
    }

    /** With the changes that the file's comments ask for when gateways use TLS. It notes its dials in tries.log. */
    static Nginx startWithTls(Path dir, List<String> gateways, Path cluster) throws IOException {
        Shell.require("libnginx-mod-stream", Files.exists(STREAM_MODULE));
        String relay = "127.0.0.1:" + ReservedPorts.onLoopback().getPort();
        return start(
                dir,
                "load_module " + STREAM_MODULE + ";\n"
                        + shipped("ops/nginx-relay.conf", gateways).replace("127.0.0.1:8001", relay),
                "log_format tries $upstream_addr; access_log tries.log tries;",
                shipped("ops/nginx.conf", gateways)
                        .replace("127.0.0.1:8001", relay)
                        .replace("proxy_pass http://", "proxy_pass https://")
                        .replaceAll("# (proxy_ssl_|set \\$)", "$1")
                        .replace("/path/to/cluster", cluster.toString()));
    }

    static Nginx start(Path dir, List<String> gateways, String logging, UnaryOperator<String> edit) throws IOException {
        return start(dir, "", logging, edit.apply(shipped("ops/nginx.conf", gateways)));
    }

    private static String shipped(String file, List<String> gateways) throws IOException {
        String servers =
                gateways.stream().map(gateway -> "server " + gateway + "$1").collect(joining("\n"));
        return Files.readString(Shell.ROOT.resolve(file))
                .replaceAll("server 127.0.0.1:8080(.*)\\s+server 127.0.0.1:8081.*", servers);
    }

    private static Nginx start(Path dir, String outsideHttp, String logging, String inHttp) throws IOException {
        Shell.require("nginx");
        URI url = URI.create("http://127.0.0.1:" + ReservedPorts.onLoopback().getPort());
        Path config = Files.writeString(dir.resolve("nginx.conf"), """
                %s
                daemon off; master_process off; pid nginx.pid; events { worker_connections 4096; }
                http {
                    %s client_body_temp_path body; proxy_temp_path proxy;
                    fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
                    %s
                }""".formatted(
                        outsideHttp, logging, inHttp.replace("127.0.0.1:8000", url.getAuthority())));
        Process process = new ProcessBuilder("nginx", "-e", "stderr", "-p", dir.toString(), "-c", config.toString())
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("nginx.out").toFile())
                .start();
        // It writes this file once it listens.
        Eventually.until("nginx", () -> Files.exists(dir.resolve("nginx.pid")));
        return new Nginx(process, url);
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }
}
