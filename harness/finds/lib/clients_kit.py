"""Shared parts of checks of the Java client: a cluster of a chosen shape, and Java programs against the built client."""
import glob
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.dont_write_bytecode = True
import probe
from probe import Cluster, tallowpay


def give_up(message):
    print("set-up failed: " + message)
    sys.exit(2)


probe.need = lambda condition, message: condition or give_up(message)


def jdk(version):
    for home in [os.environ.get("JAVA_HOME", "")] + sorted(glob.glob("/usr/lib/jvm/*")):
        release = Path(home, "release")
        if (
            release.exists()
            and f'JAVA_VERSION="{version}' in release.read_text()
            and Path(home, "bin/javac").exists()
        ):
            return Path(home, "bin")
    give_up(f"no JDK {version}")


def client_jars():
    builds = sorted(glob.glob(".builds/*/tallowpay-client-*.jar"), key=os.path.getmtime)
    if not builds:
        give_up("no build")
    folder = os.path.dirname(os.path.abspath(builds[-1]))
    return ":".join(
        j
        for p in ("tallowpay-client-*", "tallowpay-overload-*", "jackson-*", "netty-*")
        for j in glob.glob(f"{folder}/{p}.jar")
    )


def compile_java(work, name, source, classpath):
    Path(work, name + ".java").write_text(source)
    if subprocess.run(
        [
            jdk(17) / "javac",
            "-nowarn",
            "-proc:none",
            "-cp",
            classpath,
            "-d",
            work,
            Path(work, name + ".java"),
        ]
    ).returncode:
        give_up("javac failed")


def free_port():
    """From BASE_PORT + 60 upwards if that is set, otherwise any that the kernel gives to nobody."""
    base = int(os.environ.get("BASE_PORT", 0))
    for port in range(base + 60, base + 100) if base else random.sample(range(29000, 32000), 40):
        if port in free_port.taken:
            continue
        with socket.socket() as s:
            try:
                s.bind(("127.0.0.1", port))
            except OSError:
                continue
            free_port.taken.add(s.getsockname()[1])
            return s.getsockname()[1]
    give_up("no free port")


free_port.taken = set()


def await_port(port, seconds=30):
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        try:
            socket.create_connection(("127.0.0.1", port), 1).close()
            return
        except OSError:
            time.sleep(0.1)
    give_up(f"nothing listens on {port}")


class Shop(Cluster):
    """A cluster with this many gateways, and a folder for scratch files."""

    def __init__(self, gateways):
        self.work = Path(tempfile.mkdtemp())
        base = os.environ.get("BASE_PORT")
        (self.work / "shape.yaml").write_text(
            f"gateway: {{nodes: {gateways}, heap_mib: 256}}\npricing: {{nodes: 1, heap_mib: 256}}\n"
            "ledger: {nodes: 1, heap_mib: 256}\nstore: {nodes: 3, heap_mib: 256}\nopening_credit: 100000000\n"
            + (f"base_port: {base}\n" if base else "")
        )
        self.children = []
        super().__init__(self.work / "shape.yaml")

    def __enter__(self):
        try:
            return super().__enter__()
        except BaseException:
            self.__exit__()
            raise

    def spawn(self, *command, **options):
        self.children.append(subprocess.Popen([str(c) for c in command], **options))
        return self.children[-1]

    def __exit__(self, *_):
        for child in self.children:
            child.terminate()
            try:
                child.wait(5)
            except subprocess.TimeoutExpired:
                child.kill()
        if (self.dir / "cluster.json").exists():
            self.signal(self.nodes(), signal.SIGCONT)
            subprocess.run(["./tallowpay", "down", "--dir", self.dir], stdout=subprocess.DEVNULL)
        shutil.rmtree(self.dir, ignore_errors=True)
        shutil.rmtree(self.work, ignore_errors=True)

    def with_gateways(self, shipped):
        text, lists = re.subn(
            r" +server 127.0.0.1:8080(.*)\n +server 127.0.0.1:8081.*\n",
            "".join(f"    server {g}\\g<1>\n" for g in self.gateways),
            Path(shipped).read_text(),
        )
        return text if lists else give_up(f"{shipped} no longer lists its two sample servers")

    def nginx(self, change=lambda text: text, tls=False):
        """The shipped ops/nginx.conf with this cluster's addresses, set up for TLS as its comments say. Returns its port."""
        port = free_port()
        text, relay = self.with_gateways("ops/nginx.conf"), ""
        if tls:
            moved = "127.0.0.1:8001", f"127.0.0.1:{free_port()}"
            relay = "load_module /usr/lib/nginx/modules/ngx_stream_module.so;\n"
            relay += self.with_gateways("ops/nginx-relay.conf").replace(*moved)
            text = re.sub(r"# (proxy_ssl_|set \$)", r"\1", text.replace(*moved))
            text = text.replace("proxy_pass http:", "proxy_pass https:")
            text = text.replace("/path/to/cluster", str(self.dir))
        text = change(text.replace("127.0.0.1:8000", f"127.0.0.1:{port}"))
        folder = self.work / f"nginx-{port}"
        folder.mkdir()
        temps = "".join(
            f"{k}_temp_path {folder};\n"
            for k in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        )
        (folder / "nginx.conf").write_text(
            f"{relay}daemon off; pid {folder}/pid; error_log {folder}/error.log crit;\nevents {{ worker_connections 4096; }}\n"
            f"http {{\naccess_log off;\n{temps}{text}\n}}\n"
        )
        self.spawn(
            shutil.which("nginx") or "/usr/sbin/nginx",
            "-e",
            folder / "error.log",
            "-c",
            folder / "nginx.conf",
        )
        await_port(port)
        return port


DRIVER = r"""
import dev.tallowpay.client.*;
import dev.tallowpay.client.Messages.*;
import java.io.*;
import java.net.URI;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import javax.net.ssl.*;

/** Reads "ID CLIENT VERB KEY" lines, makes each call with the shipped client, and prints how it ended. */
public class Driver {
    public static void main(String[] args) throws Exception {
        if (Boolean.getBoolean("guarded")) {
            Class.forName("dev.tallowpay.adapters.http.GuardedHttpClient").getMethod("turnOffHiddenRetries").invoke(null);
        }
        ClientSettings given = ClientSettings.of(Arrays.stream(args[0].split(",")).map(URI::create).toList(), () -> args[1]);
        if (Long.getLong("budget") != null) given = given.withBudget(Duration.ofMillis(Long.getLong("budget")));
        if (Long.getLong("patience") != null) given = given.withPatience(Duration.ofMillis(Long.getLong("patience")));
        if (System.getProperty("ca") != null) {
            KeyStore store = KeyStore.getInstance("PKCS12");
            store.load(null, null);
            store.setCertificateEntry("ca", CertificateFactory.getInstance("X.509").generateCertificate(new FileInputStream(System.getProperty("ca"))));
            TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
            trust.init(store);
            SSLContext tls = SSLContext.getInstance(System.getProperty("protocol", "TLS"));
            tls.init(null, trust.getTrustManagers(), null);
            given = given.withTls(tls);
        }
        ClientSettings settings = given;
        Map<String, TallowpayClient> clients = new HashMap<>();
        Basket basket = new Basket("m1", List.of(new Item("a", 1)));
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
        for (String line; (line = in.readLine()) != null; ) {
            String[] word = line.split(" ");
            TallowpayClient client = clients.computeIfAbsent(word[1], name -> new TallowpayClient(settings));
            long began = System.nanoTime();
            CompletableFuture<? extends Result<?>> call = switch (word[2]) {
                case "checkout" -> client.checkout(basket, 1299).withKey(word[3]).sendAsync();
                case "close" -> client.checkout(basket, 1299).withKey(word[3]).closeAsync();
                case "closeKey" -> client.closeKey(word[3]).sendAsync();
                default -> client.account().sendAsync();
            };
            call.whenComplete((result, thrown) -> System.out.println(word[0] + "\t" + (thrown != null ? "THROWN" : result.outcome())
                    + "\t" + (System.nanoTime() - began) / 1e9 + "\t"
                    + String.valueOf(thrown != null ? thrown : result.value().isPresent() ? result.value().get() : result.problem().get()).replace('\n', ' ')));
        }
        System.exit(0);
    }
}
"""

import itertools
import threading
from collections import namedtuple
from concurrent.futures import Future

Ended = namedtuple("Ended", "outcome seconds detail")


class JavaClient:
    """One JVM with the shipped client. call() returns a future of an Ended."""

    def __init__(self, shop, urls, subject, version=17, more_jars="", **properties):
        path = client_jars() + (":" + more_jars if more_jars else "")
        if not (shop.work / "Driver.class").exists():
            compile_java(shop.work, "Driver", DRIVER, path)
        self.process = shop.spawn(
            jdk(version) / "java",
            "-Xmx512m",
            *[f"-D{k}={v}" for k, v in properties.items()],
            "-cp",
            f"{shop.work}:{path}",
            "Driver",
            ",".join(urls),
            shop.token(subject),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.pending, self.ids, self.lock = {}, itertools.count(), threading.Lock()
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        for line in self.process.stdout:
            number, result, seconds, detail = line.rstrip("\n").split("\t", 3)
            self.pending.pop(number).set_result(Ended(result, float(seconds), detail))

    def call(self, verb, key="-", client=0):
        with self.lock:
            number, future = str(next(self.ids)), Future()
            self.pending[number] = future
            self.process.stdin.write(f"{number} {client} {verb} {key}\n")
            self.process.stdin.flush()
        return future

    def stop(self):
        self.process.kill()
        self.process.wait()


def key_state(shop, subject, key, via=0):
    return shop.settle("GET", f"/v1/keys/{key}", subject, via=via).body["state"]


def example_jars(work, name):
    """The class path that a shipped example gets from Maven. Runs './tallowpay library' if its artifacts are missing."""
    if not glob.glob(
        os.path.expanduser("~/.m2/repository/dev/tallowpay/tallowpay-overload-grpc/*/*.jar")
    ) and tallowpay("library"):
        give_up("the library did not install")
    Path(work, name).mkdir()
    shutil.copy(f"examples/{name}/pom.xml", Path(work, name))
    if subprocess.run(
        ["mvn", "-B", "-q", "-f", Path(work, name), "dependency:copy-dependencies"],
        stdout=sys.stderr,
    ).returncode:
        give_up("Maven failed")
    return f"{work}/{name}/target/dependency/*"


GRPC_COMMON = r"""
import dev.tallowpay.adapters.grpc.*;
import dev.tallowpay.overload.service.*;
import io.grpc.*;
import io.grpc.netty.shaded.io.grpc.netty.*;
import io.grpc.stub.*;
import java.io.*;
import java.net.InetSocketAddress;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

class Common {
    static final MethodDescriptor.Marshaller<String> TEXT = new MethodDescriptor.Marshaller<>() {
        public InputStream stream(String text) { return new ByteArrayInputStream(text.getBytes()); }
        public String parse(InputStream in) {
            try { return new String(in.readAllBytes()); } catch (IOException e) { throw new UncheckedIOException(e); }
        }
    };

    static MethodDescriptor<String, String> method(String name) {
        return MethodDescriptor.newBuilder(TEXT, TEXT).setFullMethodName("shop/" + name).setType(MethodDescriptor.MethodType.UNARY).build();
    }

    static NettyServerBuilder server(String port) { return NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", Integer.parseInt(port))); }

    static NettyChannelBuilder channel(String port) { return NettyChannelBuilder.forAddress("127.0.0.1", Integer.parseInt(port)).usePlaintext(); }

    static void serve(ServerBuilder<?> builder, String name, ServerCalls.UnaryMethod<String, String> handler) throws Exception {
        builder.addService(ServerServiceDefinition.builder("shop").addMethod(method(name), ServerCalls.asyncUnaryCall(handler)).build()).build().start().awaitTermination();
    }

    static String call(Channel channel, String name, String text, long millis) {
        return ClientCalls.blockingUnaryCall(channel, method(name), CallOptions.DEFAULT.withDeadlineAfter(millis, TimeUnit.MILLISECONDS), text);
    }

    static void sleep(long millis) { java.util.concurrent.locks.LockSupport.parkNanos(millis * 1_000_000); }
}
"""
