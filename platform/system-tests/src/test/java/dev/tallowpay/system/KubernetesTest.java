package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.layout.FirstLayout;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.files.Folders;
import dev.tallowpay.rpc.Tier;
import io.fabric8.kubernetes.api.model.Service;
import io.fabric8.kubernetes.api.model.apps.StatefulSet;
import io.fabric8.kubernetes.api.model.networking.v1.NetworkPolicy;
import io.fabric8.kubernetes.api.model.policy.v1.PodDisruptionBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/containers.md, with {@link Pods} in place of Kubernetes. */
class KubernetesTest {
    private static final List<Integer> PODS = List.of(0, 1, 2);

    @TempDir
    Path dir;

    @Test
    void theManifestsFitKubernetesModelsAndTheTopology() throws IOException {
        var set = Manifests.shipped(StatefulSet.class).getFirst().getSpec();
        var labels = set.getTemplate().getMetadata().getLabels();
        Topology topology = Topology.load(Manifests.TOPOLOGY.toString());

        assertThat(set.getSelector().getMatchLabels()).isEqualTo(labels);
        assertThat(Manifests.shipped(Service.class))
                .extracting(service -> service.getSpec().getSelector())
                .containsExactly(labels, labels);
        assertThat(Manifests.shipped(PodDisruptionBudget.class)
                        .getFirst()
                        .getSpec()
                        .getSelector())
                .isEqualTo(set.getSelector());
        assertThat(set.getUpdateStrategy().getType())
                .as("only evictions heed the disruption budget")
                .isEqualTo("OnDelete");
        assertThat(topology.hosts()).hasSize(set.getReplicas());
        assertThat(FirstLayout.slots(topology))
                .filteredOn(slot -> slot.tier() == Tier.GATEWAY)
                .extracting(slot -> slot.url().getPort())
                .containsExactly(7500, 7500, 7500);

        String misspelt = Files.readString(Manifests.FILE).replace("readOnly:", "readonly:");
        assertThatThrownBy(() -> Manifests.read(misspelt, StatefulSet.class)).hasMessageContaining("readonly");
    }

    @Test
    void onlyTheGatewaysPortIsOpenToEveryPod() throws IOException {
        var policy = Manifests.shipped(NetworkPolicy.class).getFirst().getSpec();

        assertThat(policy.getPodSelector())
                .isEqualTo(Manifests.shipped(StatefulSet.class)
                        .getFirst()
                        .getSpec()
                        .getSelector());
        assertThat(policy.getIngress())
                .filteredOn(rule -> rule.getFrom().isEmpty())
                .singleElement()
                .satisfies(rule -> assertThat(rule.getPorts())
                        .extracting(port -> port.getPort().getStrVal())
                        .containsExactly("https"));
        assertThat(policy.getIngress())
                .flatMap(rule -> rule.getFrom())
                .extracting(peer -> peer.getPodSelector())
                .contains(policy.getPodSelector());
    }

    @Test
    void podsAreFoundedByCommandAndComeBackWithNewAddressesOrAnEmptyVolume() throws IOException {
        List.of("ip", "curl", "unshare", "nsenter").forEach(Shell::require);
        makeSecrets();
        try (Pods pods = new Pods(dir)) {
            for (int pod : PODS) {
                pods.start(pod);
            }
            pods.publishNames();
            PODS.forEach(pod -> awaitOutput(pods, pod, "run 'init' on one host"));
            assertThat(PODS).allMatch(pods::isLive).noneMatch(pods::isReady);
            assertThat(PODS)
                    .as("an empty list would make Prometheus forget the cluster")
                    .noneMatch(pods::listsTargets);

            pods.exec(0, "init", "--dir", "cluster", "--topology", Manifests.TOPOLOGY);
            PODS.forEach(pod -> awaitReady(pods, pod));
            assertThat(PODS).allMatch(pods::listsTargets);
            String operator = pods.exec(1, "token", "--dir", "cluster", "operator:o");
            PODS.forEach(pod -> topUp(pods, pod, operator, "key-" + pod));
            awaitOutput(pods, 2, "\"node\":\"gateway-2\"");

            ProcessHandle agent = agentOf(pods).orElseThrow();
            agent.destroyForcibly();
            pods.kill(2);
            pods.start(2);
            awaitOutput(pods, 2, "does not lead to this machine yet");
            pods.publishNames();
            awaitReady(pods, 2);
            Eventually.get("another agent", () -> agentOf(pods).filter(next -> !next.equals(agent)));

            assertThat(pods.terminate(1)).isEqualTo(143);
            assertThat(pods.output(1)).containsPattern("\"node\":\"store-1\".*\"stopped\"");
            Folders.delete(pods.volume(1));
            pods.start(1);
            pods.publishNames();
            awaitReady(pods, 1);

            // What is left are the two that have moved.
            pods.kill(0);
            List.of("key-0", "key-1", "key-2", "key-3").forEach(key -> topUp(pods, 1, operator, key));
            String ann = pods.exec(1, "token", "--dir", "cluster", "shopper:ann");
            assertThat(pods.call(2, ann, "/v1/account", "--retry", 20)).isEqualTo("{\"balance\":4}");
        }
    }

    private void makeSecrets() throws IOException {
        Path made = dir.resolve("made");
        Shell.tallowpay("init", "--dir", made, "--topology", Manifests.TOPOLOGY).ok();
        Path secrets = Files.move(made.resolve("tls"), dir.resolve("secrets"));
        Files.move(made.resolve("link.key"), secrets.resolve("link.key"));
        Files.move(made.resolve("wrapping.key"), secrets.resolve("wrapping.key"));
        Files.delete(secrets.resolve("ca.key"));
    }

    private static Optional<ProcessHandle> agentOf(Pods pods) {
        return pods.processes(0)
                .filter(process -> process.info().commandLine().orElse("").contains("AgentMain"))
                .findAny();
    }

    private static void topUp(Pods pods, int pod, String token, String key) {
        Eventually.until(
                "a top-up through pod " + pod,
                () -> !pods.call(
                                pod,
                                token,
                                "/v1/top-ups",
                                "-H",
                                "Idempotency-Key: " + key,
                                "--json",
                                "{\"shopper\": \"ann\", \"amount\": 1}")
                        .isEmpty());
    }

    private static void awaitReady(Pods pods, int pod) {
        await(pods, pod, "to be ready", () -> pods.isReady(pod));
    }

    private static void awaitOutput(Pods pods, int pod, String words) {
        await(
                pods,
                pod,
                "to say " + words,
                () -> pods.isLive(pod) && pods.output(pod).contains(words));
    }

    private static void await(Pods pods, int pod, String what, BooleanSupplier condition) {
        try {
            Eventually.until("pod " + pod + " " + what, condition);
        } catch (AssertionError e) {
            throw new AssertionError(e.getMessage() + "\n" + pods.output(pod), e);
        }
    }
}
