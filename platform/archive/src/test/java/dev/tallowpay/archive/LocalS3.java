package dev.tallowpay.archive;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tallowpay.rpc.ReservedPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A SeaweedFS server on loopback, with one bucket. */
public final class LocalS3 implements AutoCloseable {
    private static final String ACCESS = """
            {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
                             "credentials": [{"accessKey": "test", "secretKey": "secret"}]}]}""";

    private static final List<String> OTHER_PORTS = List.of(
            "s3.port.grpc",
            "master.port",
            "master.port.grpc",
            "volume.port",
            "volume.port.grpc",
            "filer.port",
            "filer.port.grpc");

    private final Process server;
    private final ArchiveLocation location;

    /** Skips the test if {@code weed} is not installed, unless TALLOWPAY_REQUIRE_TOOLS is set. */
    public LocalS3(Path folder) throws IOException, InterruptedException {
        assumeTrue(
                System.getenv("TALLOWPAY_REQUIRE_TOOLS") != null
                        || new ProcessBuilder("sh", "-c", "command -v weed")
                                        .start()
                                        .waitFor()
                                == 0,
                "needs SeaweedFS");
        List<String> command = new ArrayList<>(List.of(
                "weed",
                "server",
                "-s3",
                "-ip=127.0.0.1",
                "-dir=.",
                "-master.telemetry=false",
                "-master.raftHashicorp",
                "-master.electionTimeout=1s",
                "-master.volumeSizeLimitMB=256",
                "-volume.max=64",
                "-volume.minFreeSpace=0",
                "-s3.port.iceberg=0",
                "-s3.localSocket=s3.sock",
                "-filer.localSocket=filer.sock",
                "-s3.config=" + Files.writeString(folder.resolve("access.json"), ACCESS)));
        int s3Port = ReservedPorts.onLoopback().getPort();
        command.add("-s3.port=" + s3Port);
        OTHER_PORTS.forEach(name ->
                command.add("-" + name + "=" + ReservedPorts.onLoopback().getPort()));
        Path credentials = Files.writeString(
                folder.resolve("credentials"), "[default]\naws_access_key_id = test\naws_secret_access_key = secret\n");
        location = new ArchiveLocation("s3://history/shop", null, "http://127.0.0.1:" + s3Port, credentials.toString());
        Path log = folder.resolve("weed.log");
        server = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        awaitBucket(log);
    }

    public ArchiveLocation location() {
        return location;
    }

    public long pid() {
        return server.pid();
    }

    @Override
    public void close() {
        server.destroyForcibly().onExit().join();
    }

    /** The server makes a bucket when its administrator first writes to it. */
    private void awaitBucket(Path log) throws IOException, InterruptedException {
        long giveUpAt = System.nanoTime() + Duration.ofMinutes(2).toNanos();
        try (ObjectStore store = location.open()) {
            while (true) {
                try {
                    // A small one would succeed before the server has its volumes.
                    store.putOnce("started", new byte[1 << 20]);
                    return;
                } catch (IOException e) {
                    if (!server.isAlive() || System.nanoTime() - giveUpAt > 0) {
                        close();
                        throw new IOException(Files.readString(log), e);
                    }
                    Thread.sleep(100);
                }
            }
        }
    }
}
