package dev.tallowpay.system;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.admin.NodeStatus;
import dev.tallowpay.cluster.layout.PortNumbers;
import dev.tallowpay.cluster.layout.Ports;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.remote.ApiClient;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/** A cluster of real processes for one test. Closing it kills them all. */
final class TestCluster implements AutoCloseable {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Cluster cluster;
    private final ApiClient api;
    private final Thread onInterrupt;

    /** A new cluster keeps clear of claimed ports. With those below its own claimed, no other test takes these while it is down. */
    private Optional<Ports.Lease> portsBelow = Optional.empty();

    /** One attempt's answer. The status is 0 if none came. */
    record Answer(int status, String outcome, boolean replayed, JsonNode body) {
        boolean definite() {
            return status != 0 && status != 429 && status != 503 && status != 504;
        }
    }

    /** For one that the command has started. */
    TestCluster(Cluster cluster) {
        this.cluster = cluster;
        this.api = new ApiClient(cluster);
        this.onInterrupt = new Thread(cluster::killAll);
        Runtime.getRuntime().addShutdownHook(onInterrupt);
    }

    static TestCluster up(Path dir, String topology) {
        return up(Setup.init(dir, Topology.load(topology)));
    }

    static TestCluster up(Cluster cluster) {
        TestCluster running = new TestCluster(cluster);
        try {
            new Startup(cluster).up();
            running.portsBelow = Ports.keep(
                    new TreeSet<>(List.of(PortNumbers.used(cluster.view()).first() - 32)));
        } catch (RuntimeException e) {
            running.close();
            throw e;
        }
        return running;
    }

    /** Process control: kill, stop, start, status and folders. */
    Cluster control() {
        return cluster;
    }

    Slot gateway(int index) {
        return cluster.slots(Tier.GATEWAY).get(index);
    }

    /** Waits until the group has a leader. */
    Slot leader(int group) {
        return Eventually.get(
                "a leader of group " + group,
                () -> cluster.status(cluster.slots(Tier.STORE)).stream()
                        .filter(node -> node.leader() && node.slot().group() == group)
                        .map(NodeStatus::slot)
                        .findAny());
    }

    /** One attempt at a request such as {@code POST /v1/checkouts}. Reads pass an empty key and body. */
    Answer attempt(Slot gateway, String subject, String request, String key, String body) {
        HttpResponse<String> response;
        try {
            response = api.send(
                    gateway,
                    subject,
                    request,
                    body,
                    key.isEmpty() ? new String[0] : new String[] {"Idempotency-Key", key});
        } catch (IOException e) {
            return new Answer(0, "unknown", false, JSON.getNodeFactory().textNode(e.toString()));
        }
        try {
            return new Answer(
                    response.statusCode(),
                    response.headers().firstValue("Outcome").orElse(""),
                    response.headers().firstValue("Idempotent-Replayed").isPresent(),
                    JSON.readTree(response.body()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Repeats a write through the first gateway until its answer is definite. */
    Answer write(String subject, String request, String key, String body) {
        return Eventually.get(
                "a definite answer to " + request,
                () -> Optional.of(attempt(gateway(0), subject, request, key, body))
                        .filter(Answer::definite));
    }

    Answer read(String subject, String path) {
        return write(subject, "GET " + path, "", "");
    }

    long balance(String subject) {
        return read(subject, "/v1/account").body().required("balance").asLong();
    }

    @Override
    public void close() {
        api.close();
        cluster.killAll();
        portsBelow.ifPresent(Ports.Lease::close);
        Runtime.getRuntime().removeShutdownHook(onInterrupt);
    }
}
