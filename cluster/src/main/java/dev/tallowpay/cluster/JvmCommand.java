package dev.tallowpay.cluster;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The command line of a node's JVM. journal/jvm-footprint.md has the measurements behind the flags. */
final class JvmCommand {
    /** Set by the launcher script to where the AOT cache is, if it has been made. */
    private static final String AOT_CACHE_PROPERTY = "tallowpay.aot.cache";

    private static final List<String> FLAGS = List.of(
            // One loop does the work, so a parallel or concurrent collector would only add threads and barriers.
            "-XX:+UseSerialGC",
            "-XX:ActiveProcessorCount=1",
            "-XX:+UseCompactObjectHeaders",
            "-Xss512k",
            "-XX:-UsePerfData",
            // The compiler would leave out branches never taken, and throw the code away at the first refusal.
            "-XX:PerMethodTrapLimit=0",
            "-XX:PerBytecodeTrapLimit=0",
            "-XX:+ExitOnOutOfMemoryError",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Dio.netty.leakDetection.level=disabled",
            // Sampling exemplars takes a thread that wakes 20 times a second.
            "-Dio.prometheus.metrics.exemplars_enabled=false");

    private final Folder folder;
    private final Topology topology;
    private final List<String> common = new ArrayList<>(FLAGS);

    JvmCommand(Folder folder, Topology topology) {
        this.folder = folder;
        this.topology = topology;
        common.add("-Djava.library.path=" + System.getProperty("java.library.path"));
        Path cache = Path.of(System.getProperty(AOT_CACHE_PROPERTY, ""));
        if (Files.isRegularFile(cache)) {
            // Mapped where it was made to lie, the cache's pages stay clean and all nodes share them.
            common.addAll(
                    List.of("-XX:AOTCache=" + cache, "-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0"));
        }
        // A node runs in the cluster's folder, where relative entries would mean something else.
        common.add("-cp");
        common.add(Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(entry -> !entry.isEmpty())
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator)));
    }

    ProcessBuilder of(Slot slot, Launch launch) {
        TierPlan plan = topology.tier(slot.tier());
        List<String> words = new ArrayList<>(launch.prefix());
        if (launch.detached()) {
            words.addFirst("setsid");
        }
        if (!plan.cpus().isEmpty()) {
            words.addAll(List.of(
                    "taskset", "-c", plan.cpus().stream().map(String::valueOf).collect(Collectors.joining(","))));
        }
        words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        words.addAll(common);
        // Untouched heap costs no memory, so only the young generation, which is all touched, is kept small.
        words.addAll(List.of(
                "-Xms" + plan.heapMib() + "m", "-Xmx" + plan.heapMib() + "m", "-Xmn" + plan.heapMib() / 8 + "m"));
        words.addAll(plan.jvmFlags());
        words.addAll(launch.jvmFlags());
        words.addAll(List.of(launch.mainClass(), NodeConfigs.file(folder, slot).toString()));
        ProcessBuilder command = new ProcessBuilder(words);
        // glibc otherwise gives each thread an arena, and each arena keeps what was freed in it.
        command.environment().put("MALLOC_ARENA_MAX", "2");
        command.environment().putAll(launch.environment());
        return command;
    }
}
