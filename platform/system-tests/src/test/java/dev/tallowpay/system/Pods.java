package dev.tallowpay.system;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabric8.kubernetes.api.model.Container;
import io.fabric8.kubernetes.api.model.Probe;
import io.fabric8.kubernetes.api.model.apps.StatefulSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Starts the shipped StatefulSet's container as a kubelet would, with its arguments, mounts and probes. Each pod has network,
 * mount and process namespaces of its own, on a bridge that leads nowhere else. A file of names stands in for DNS.
 */
final class Pods implements AutoCloseable {
    private static final Path SCRIPT = Shell.ROOT.resolve("platform/system-tests/src/test/resources/pod.sh");
    private static final Path COMMAND = Shell.ROOT.resolve("tallowpay");

    private record Pod(Process sandbox, String address) {
        ProcessHandle main() {
            return Eventually.get(
                    "the pod's main process", () -> sandbox.children().findAny());
        }
    }

    private final Path dir;
    private final StatefulSet set = Manifests.shipped(StatefulSet.class).getFirst();
    private final Container container =
            set.getSpec().getTemplate().getSpec().getContainers().getFirst();
    private final Map<Integer, Pod> pods = new TreeMap<>();
    private final Process network;
    private int lastAddress = 1;

    /** The secrets are to be in {@code secrets/} there. */
    Pods(Path dir) throws IOException {
        this.dir = dir;
        network = new ProcessBuilder("unshare", "--map-root-user", "--net", "--mount", "sh", "-ec", """
                mount -t tmpfs none /run
                ip link set lo up
                ip link add pods up type bridge
                ip address add 192.0.2.1/24 dev pods
                echo ready
                read -r _
                """)
                .redirectErrorStream(true)
                .start();
        assertThat(network.inputReader().readLine()).isEqualTo("ready");
        publishNames();
    }

    /** Each start gets a new address, which has no name until {@link #publishNames}. */
    void start(int pod) throws IOException {
        int number = ++lastAddress;
        String address = "192.0.2." + number;
        onNetwork("sh", "-ec", """
                ip netns add pod$0
                ip link add pod$0 up master pods type veth peer name eth0 netns pod$0
                ip -n pod$0 address add 192.0.2.$0/24 dev eth0
                ip -n pod$0 link set eth0 up
                ip -n pod$0 link set lo up
                """, number).ok();
        List<Object> words = enteringNetwork();
        words.addAll(List.of(
                "nsenter", "--net=/run/netns/pod" + number, "unshare", "--pid", "--kill-child", "--mount-proc"));
        words.addAll(List.of("sh", SCRIPT, dir.resolve("names"), Files.createDirectories(volume(pod)), mount("data")));
        words.addAll(List.of(dir.resolve("secrets"), mount("secrets"), COMMAND));
        container
                .getArgs()
                .forEach(
                        word -> words.add(word.replace("$(POD_NAME)", name(pod)).replace("$(POD_IP)", address)));
        Process sandbox = new ProcessBuilder(words.stream().map(String::valueOf).toList())
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve(name(pod) + ".out").toFile())
                .start();
        pods.put(pod, new Pod(sandbox, address));
    }

    void publishNames() throws IOException {
        List<String> lines = new ArrayList<>(List.of("127.0.0.1 localhost"));
        pods.forEach((pod, running) -> lines.add(
                String.join(" ", running.address(), dnsName(pod), set.getSpec().getServiceName())));
        Files.write(dir.resolve("names"), lines);
    }

    /** Sends SIGTERM, and returns the exit code. */
    int terminate(int pod) {
        Pod leaving = requireNonNull(pods.remove(pod));
        leaving.main().destroy();
        return leaving.sandbox().onExit().join().exitValue();
    }

    void kill(int pod) {
        Process sandbox = requireNonNull(pods.remove(pod)).sandbox();
        sandbox.children().findAny().ifPresentOrElse(ProcessHandle::destroyForcibly, sandbox::destroyForcibly);
        sandbox.onExit().join();
    }

    Stream<ProcessHandle> processes(int pod) {
        return running(pod).main().descendants();
    }

    /** Runs {@code tallowpay} in the pod. */
    String exec(int pod, Object... arguments) {
        List<Object> words = new ArrayList<>(
                List.of("nsenter", "--target", running(pod).main().pid()));
        words.addAll(List.of("--user", "--preserve-credentials", "--net", "--mount", "--pid", "--wd"));
        words.addAll(List.of("env", "-u", "XDG_STATE_HOME", "HOME=" + mount("data"), COMMAND));
        words.addAll(List.of(arguments));
        return Shell.run(words.toArray()).ok();
    }

    boolean isReady(int pod) {
        return passes(pod, container.getReadinessProbe());
    }

    boolean isLive(int pod) {
        return passes(pod, container.getLivenessProbe());
    }

    boolean listsTargets(int pod) {
        return passes(pod, container.getLivenessProbe(), "/targets");
    }

    private boolean passes(int pod, Probe probe) {
        return passes(pod, probe, probe.getHttpGet().getPath());
    }

    private boolean passes(int pod, Probe probe, String path) {
        assertThat(running(pod).sandbox().isAlive()).as(() -> output(pod)).isTrue();
        String url = "http://%s:%s%s"
                .formatted(
                        running(pod).address(),
                        port(probe.getHttpGet().getPort().getStrVal()),
                        path);
        return onNetwork("curl", "-sf", "--noproxy", "*", url).exitCode() == 0;
    }

    /** The body of a successful answer of the pod's gateway, or else nothing. */
    String call(int pod, String token, String path, Object... options) {
        String authority = dnsName(pod) + ":" + port("https");
        List<Object> words = new ArrayList<>(List.of("curl", "-sf", "--noproxy", "*", "--oauth2-bearer", token));
        words.addAll(List.of(
                "--cacert",
                dir.resolve("secrets/ca.pem"),
                "--resolve",
                authority + ":" + running(pod).address()));
        words.addAll(List.of(options));
        words.add("https://" + authority + path);
        return onNetwork(words.toArray()).out();
    }

    String output(int pod) {
        return Shell.run("cat", dir.resolve(name(pod) + ".out")).ok();
    }

    Path volume(int pod) {
        return dir.resolve("data-" + name(pod));
    }

    private Pod running(int pod) {
        return requireNonNull(pods.get(pod));
    }

    private String name(int pod) {
        return set.getMetadata().getName() + "-" + pod;
    }

    private String dnsName(int pod) {
        return name(pod) + "." + set.getSpec().getServiceName();
    }

    private int port(String name) {
        return container.getPorts().stream()
                .filter(port -> port.getName().equals(name))
                .findAny()
                .orElseThrow()
                .getContainerPort();
    }

    private String mount(String name) {
        return container.getVolumeMounts().stream()
                .filter(mount -> mount.getName().equals(name))
                .findAny()
                .orElseThrow()
                .getMountPath();
    }

    private List<Object> enteringNetwork() {
        return new ArrayList<>(List.of(
                "nsenter", "--target", network.pid(), "--user", "--preserve-credentials", "--net", "--mount", "--wd"));
    }

    private Shell.Result onNetwork(Object... command) {
        return Shell.run(
                Stream.concat(enteringNetwork().stream(), Stream.of(command)).toArray());
    }

    @Override
    public void close() {
        List.copyOf(pods.keySet()).forEach(this::kill);
        network.destroyForcibly();
    }
}
