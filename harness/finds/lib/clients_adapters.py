"""Programs of a user's own against the library's adapters. The adapters are compiled from the checkout; nothing is installed.
Maven fetches the third parties' jars. MAVEN_OPTS=-Dmaven.repo.local=... moves its repository."""
import http.client
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections import namedtuple
from pathlib import Path

sys.dont_write_bytecode = True
from clients_kit import await_port, give_up, jdk

Answer = namedtuple("Answer", "status headers body seconds")


def example_version(name, pattern):
    return re.search(pattern, Path("examples", name, "pom.xml").read_text(), re.S).group(1)


def spring(container="tomcat"):
    version = example_version(
        "spring-boot", r"spring-boot-starter-webmvc</artifactId>\s*<version>(.*?)<"
    )
    boot = "org.springframework.boot:spring-boot-starter-"
    if container == "tomcat":
        return [f"{boot}webmvc:{version}"]
    return [
        f"{boot}webmvc:{version}:org.springframework.boot:spring-boot-starter-tomcat",
        f"{boot}jetty:{version}",
    ]


def grpc():
    version = example_version("grpc-chain", r"<grpc.version>(.*?)<")
    return [f"io.grpc:{name}:{version}" for name in ("grpc-netty-shaded", "grpc-stub")]


class Bench:
    """Dependencies are GROUP:ARTIFACT:VERSION, optionally followed by the :GROUP:ARTIFACT to exclude."""

    def __init__(self, adapters, dependencies=()):
        self.work, self.children = Path(tempfile.mkdtemp()), []
        self.adapters, self.dependencies = adapters, [*dependencies, "org.jspecify:jspecify:1.0.0"]
        self.path = f"{self.work}/classes:{self.work}/target/dependency/*"

    def __enter__(self):
        try:
            entries = ""
            for group, artifact, version, *without in (d.split(":") for d in self.dependencies):
                exclusion = (
                    "<exclusions><exclusion><groupId>%s</groupId><artifactId>%s</artifactId></exclusion></exclusions>"
                    % tuple(without)
                    if without
                    else ""
                )
                entries += f"<dependency><groupId>{group}</groupId><artifactId>{artifact}</artifactId><version>{version}</version>{exclusion}</dependency>"
            (self.work / "pom.xml").write_text(
                "<project><modelVersion>4.0.0</modelVersion><groupId>x</groupId><artifactId>x</artifactId>"
                f"<version>1</version><dependencies>{entries}</dependencies></project>"
            )
            if subprocess.run(
                [
                    "mvn",
                    "-B",
                    "-q",
                    "-f",
                    self.work,
                    "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies",
                ],
                stdout=sys.stderr,
            ).returncode:
                give_up("Maven failed")
            folders = ["library/overload"] + [f"library/adapters/{name}" for name in self.adapters]
            sources = [s for f in folders for s in Path(f, "src/main/java").rglob("*.java")]
            if any("jersey" in dependency for dependency in self.dependencies):
                resources = "library/adapters/servlet/src/main/resources"
                shutil.copytree(resources, self.work / "classes")
            else:
                sources = [s for s in sources if s.parent.name != "jersey"]
            self.javac(sources)
            return self
        except BaseException:
            self.__exit__()
            raise

    def javac(self, files):
        if subprocess.run(
            [
                jdk(17) / "javac",
                "-nowarn",
                "-parameters",
                "-proc:none",
                "-cp",
                self.path,
                "-d",
                self.work / "classes",
                *files,
            ]
        ).returncode:
            give_up("javac failed")

    def compile(self, name, source):
        (self.work / f"{name}.java").write_text(source)
        self.javac([self.work / f"{name}.java"])

    def spawn(self, *command, **options):
        self.children.append(subprocess.Popen([str(c) for c in command], cwd=self.work, **options))
        return self.children[-1]

    def java(self, *arguments, port=None, version=17, **options):
        child = self.spawn(
            jdk(version) / "java",
            "-Xmx384m",
            f"-Djava.io.tmpdir={self.work}",
            "-cp",
            self.path,
            *arguments,
            **options,
        )
        if port:
            await_port(port, 90)
        return child

    def __exit__(self, *_):
        for child in self.children:
            child.kill()
            child.wait()
        shutil.rmtree(self.work, ignore_errors=True)


def fetch(port, path, headers=None, method="GET", body=None, timeout=40):
    """One request on a connection of its own. Status 0 means that no whole answer came."""
    link, began = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout), time.monotonic()
    try:
        link.request(method, path, body, headers or {})
        reply = link.getresponse()
        return Answer(
            reply.status,
            {k.lower(): v for k, v in reply.getheaders()},
            reply.read().decode(errors="replace"),
            time.monotonic() - began,
        )
    except (OSError, http.client.HTTPException) as failure:
        return Answer(0, {}, repr(failure), time.monotonic() - began)
    finally:
        link.close()


STOREFRONT = r"""
package shop;
import dev.tallowpay.adapters.http.*;
import dev.tallowpay.adapters.servlet.*;
import dev.tallowpay.overload.service.*;
import jakarta.servlet.*;
import jakarta.servlet.http.*;
import java.io.*;
import java.net.URI;
import java.net.http.*;
import java.util.*;
import org.springframework.boot.web.servlet.FilterRegistration;
import org.springframework.context.annotation.Bean;
import org.springframework.web.bind.annotation.*;

@org.springframework.boot.autoconfigure.SpringBootApplication
@RestController
public class Storefront {
    static final URI STOCK = URI.create(System.getProperty("stock"));
    static HttpClient http;

    @Bean
    @FilterRegistration(urlPatterns = "/api/*", dispatcherTypes = {DispatcherType.REQUEST, DispatcherType.ASYNC})
    GuardFilter guard() { return new GuardFilter(Position.EDGE); }

    static String level() {
        try { return http.send(HttpRequest.newBuilder(STOCK).build(), HttpResponse.BodyHandlers.ofString()).body(); }
        catch (IOException e) { throw new UncheckedIOException(e); }
        catch (InterruptedException e) { throw new IllegalStateException(e); }
    }

    @GetMapping("/api/plain") String plain() { return level(); }

    HANDLERS

    public static void main(String[] args) {
        GuardedHttpClient.turnOffHiddenRetries();
        http = GuardedHttpClient.wrap(HttpClient.newHttpClient());
        org.springframework.boot.SpringApplication.run(Storefront.class, args);
    }
}
"""


def storefront(bench, handlers, port, stock_port):
    """A Spring Boot edge, guarded as the manual says, with these handlers, and a stock service behind it. Returns the stock's process."""
    (bench.work / "level").write_text("7")
    stock = bench.spawn(
        sys.executable,
        "-m",
        "http.server",
        "-b",
        "127.0.0.1",
        stock_port,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    await_port(stock_port)
    bench.compile("Storefront", STOREFRONT.replace("HANDLERS", handlers))
    bench.java(
        f"-Dstock=http://127.0.0.1:{stock_port}/level",
        "shop.Storefront",
        f"--server.port={port}",
        "--server.address=127.0.0.1",
        port=port,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    if fetch(port, "/api/plain").body != "7":
        give_up("the storefront does not answer")
    return stock


def hinted(answer):
    return (
        answer.status in (429, 503, 504)
        and "retry-after" in answer.headers
        and "retry-after-ms" in answer.headers
    )
