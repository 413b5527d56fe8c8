package dev.tallowpay.cluster;

import dev.tallowpay.rpc.Tier;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The command line of a node's JVM. journal/jvm-footprint.md has the measurements behind the flags. */
final class JvmCommand {
    /** Set by the launcher script to the folder of AOT caches, which may not have been made. */
    static final String AOT_CACHE_PROPERTY = "tallowpay.aot.cache";

    private static final List<String> FLAGS = List.of(
            "-XX:+UseCompactObjectHeaders",
            "-Xss512k",
            "-XX:-UsePerfData",
            // The thread that frees idle monitors would wake four times a second.
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:AsyncDeflationInterval=10000",
            // The compiler would leave out branches never taken, and throw the code away at the first refusal.
            "-XX:PerMethodTrapLimit=0",
            "-XX:PerBytecodeTrapLimit=0",
            // With these limits C2 takes under half the CPU, and its code is as fast: no loop here is arithmetic.
            "-XX:FreqInlineSize=100",
            "-XX:InlineSmallCode=1000",
            "-XX:MaxInlineLevel=9",
            "-XX:LoopOptsCount=5",
            "-XX:LoopUnrollLimit=0",
            "-XX:-LoopUnswitching",
            "-XX:-PartialPeelLoop",
            "-XX:-UseSuperWord",
            "-XX:+ExitOnOutOfMemoryError",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Dio.netty.leakDetection.level=disabled",
            // Sampling exemplars takes a thread that wakes 20 times a second.
            "-Dio.prometheus.metrics.exemplars_enabled=false");

    /** One loop does the work, so a parallel or concurrent collector would only add threads and barriers. */
    private static final List<String> SERIAL = List.of("-XX:+UseSerialGC", "-XX:ActiveProcessorCount=1");

    /**
     * Every young collection of a gateway copies the requests in flight. Collected too often, latency and so the copying
     * feeds on itself. After a stall it also copies the newest of those that wait, and G1 then shrinks the generation to
     * keep its pauses short. See journal/waiting-and-the-collector.md.
     */
    private static final int GATEWAY_YOUNG_MIB = 128;

    /** Memory for speed. Netty would otherwise take a heap of 512 MiB for a small one, and stop pooling its larger buffers. */
    private static final List<String> ROOMY =
            List.of("-XX:+UseTransparentHugePages", "-Dio.netty.allocator.lowMemory=false");

    /** A smaller heap is chosen to save memory, and holds too few requests for long pauses. */
    private static final int ROOMY_HEAP_MIB = 512;

    /** glibc would keep all that a store's largest merge has freed. See journal/bugs/store-resident-memory-creeps.md. */
    private static final String TRIM = "-XX:TrimNativeHeapInterval=5000";

    private final Folder folder;
    private final Topology topology;
    private final Scheduling scheduling;
    private final List<String> common = new ArrayList<>(FLAGS);

    JvmCommand(Folder folder, Topology topology, Scheduling scheduling) {
        this.scheduling = scheduling;
        this.folder = folder;
        this.topology = topology;
        common.add("-Djava.library.path=" + System.getProperty("java.library.path"));
        // A node runs in the cluster's folder, where relative entries would mean something else.
        common.add("-cp");
        common.add(Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(entry -> !entry.isEmpty())
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator)));
    }

    static Path aotCache(Path caches, Tier tier) {
        return caches.resolve(tier.label() + ".aot");
    }

    private static List<String> aotFlags(Tier tier) {
        String caches = System.getProperty(AOT_CACHE_PROPERTY, "");
        Path cache = aotCache(Path.of(caches), tier);
        if (caches.isEmpty() || !Files.isRegularFile(cache)) {
            return List.of();
        }
        return List.of(
                Training.flagFor(Path.of(caches), tier),
                // Mapped where it was made to lie, the cache's pages stay clean and the tier's nodes share them.
                "-XX:ArchiveRelocationMode=0",
                // With a trained profile, a method goes from C1's fast code to C2 at its first report to the JVM.
                // Reporting after 2^14 calls, not 2^11, keeps C2 for the methods that will repay it.
                "-XX:Tier2InvokeNotifyFreqLog=14",
                "-XX:Tier2BackedgeNotifyFreqLog=17",
                // What the training never ran, such as TLS, would wait 100 and 250 times as long as usual for each
                // compiler.
                "-XX:Tier0ProfileDelayFactor=1",
                "-XX:Tier2ProfileDelayFactor=1");
    }

    /** Untouched heap costs no memory, so only the young generation, which is all touched, is kept small. */
    private static List<String> collectorFlags(Tier tier, int heapMib) {
        return tier == Tier.GATEWAY && heapMib >= ROOMY_HEAP_MIB
                ? shortPauses(Math.min(GATEWAY_YOUNG_MIB, heapMib / 8))
                : Stream.concat(SERIAL.stream(), Stream.of("-Xms" + heapMib + "m", "-Xmn" + heapMib / 8 + "m"))
                        .toList();
    }

    private static List<String> shortPauses(int youngMib) {
        return List.of(
                "-XX:+UseG1GC",
                "-XX:ActiveProcessorCount=2",
                "-XX:MaxGCPauseMillis=35",
                // G1 would in time touch all of a heap that it was given at the start.
                "-Xms" + (youngMib + 192) + "m",
                "-XX:NewSize=32m",
                "-XX:MaxNewSize=" + youngMib + "m");
    }

    ProcessBuilder of(Slot slot, Launch launch) {
        TierPlan plan = topology.tier(slot.tier());
        List<String> words = new ArrayList<>(launch.prefix());
        if (launch.detached()) {
            words.addFirst("setsid");
        }
        words.addAll(Privacy.UMASK);
        words.addAll(scheduling.prefixFor(slot.tier()));
        if (!plan.cpus().isEmpty()) {
            words.addAll(List.of(
                    "taskset", "-c", plan.cpus().stream().map(String::valueOf).collect(Collectors.joining(","))));
        }
        words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        words.addAll(common);
        words.addAll(aotFlags(slot.tier()));
        words.add("-Xmx" + plan.heapMib() + "m");
        words.addAll(collectorFlags(slot.tier(), plan.heapMib()));
        if (plan.heapMib() >= ROOMY_HEAP_MIB) {
            words.addAll(ROOMY);
        }
        if (slot.tier() == Tier.STORE) {
            words.add(TRIM);
        }
        words.addAll(scheduling.compilerFlags(Runtime.getRuntime().availableProcessors()));
        words.addAll(plan.jvmFlags());
        words.addAll(launch.jvmFlags());
        words.addAll(List.of(launch.mainClass(), NodeConfigs.file(folder, slot).toString()));
        ProcessBuilder command = new ProcessBuilder(words);
        // glibc otherwise gives each thread an arena, and each arena keeps what was freed in it.
        command.environment().put("MALLOC_ARENA_MAX", "2");
        if (slot.tier() == Tier.STORE && plan.heapMib() >= ROOMY_HEAP_MIB) {
            // Huge pages for its caches and filters, which lie outside the heap and are read at random.
            command.environment().put("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");
        }
        command.environment().putAll(launch.environment());
        return command;
    }
}
