package dev.tallowpay.cluster.launch;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.NodeConfigs;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.folder.Privacy;
import dev.tallowpay.cluster.layout.ControlDaemon;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.process.Launch;
import dev.tallowpay.cluster.process.Standbys;
import dev.tallowpay.cluster.topology.TierPlan;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.rpc.Tier;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The command line of a node's JVM. journal/jvm-footprint.md has the measurements behind the flags. */
public final class JvmCommand {
    /** Set by the launcher script to the folder of AOT caches, which may not have been made. */
    public static final String AOT_CACHE_PROPERTY = "tallowpay.aot.cache";

    private static final String CORES_PROPERTY = "tallowpay.cores";

    private static final List<String> FLAGS = List.of(
            "-XX:+UseCompactObjectHeaders",
            "-Xss512k",
            "-XX:-UsePerfData",
            // The thread that frees idle monitors would wake four times a second, and the service thread once.
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:AsyncDeflationInterval=10000",
            "-XX:ServiceThreadCleanupInterval=10000",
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

    /** Such a heap is chosen for a node that is to fill its core. */
    private static final int LARGE_HEAP_MIB = 1024;

    private static final int AMPLE_YOUNG_MIB = 768;

    /** The format fixes the size of the segments that a replica holds, so they cannot follow a smaller heap. */
    private static final int LEAST_STORE_HEAP_MIB = 96;

    /** glibc would keep all that a store's largest merge has freed. See journal/bugs/store-resident-memory-creeps.md. */
    private static final String TRIM = "-XX:TrimNativeHeapInterval=5000";

    /** The control group and the agent are idle nearly always, so they are kept small, and never repay C2. */
    private static final List<String> FRUGAL = List.of("-Xmx512m", "-Xms16m", "-Xmn8m", "-XX:TieredStopAtLevel=1");

    private static final List<String> STANDBY = List.of(
            // It has time to compile, so a few thousand calls are enough.
            "-XX:Tier2InvokeNotifyFreqLog=11",
            "-XX:Tier2BackedgeNotifyFreqLog=14",
            // The JVM would drop a method from its compiler's queue, and later its code, once it is no longer called.
            "-XX:TieredCompileTaskTimeout=600000",
            "-XX:NmethodSweepActivity=0");

    /** It sends the load and runs the nodes that no standby plays, for less time than would repay C2. */
    private static final List<String> REHEARSAL =
            List.of("-XX:+UseSerialGC", "-Xmx768m", "-Xmn64m", "-XX:TieredStopAtLevel=1");

    private record OwnFiles(Path argument, Path temporary) {}

    private final Folder folder;
    private final Topology topology;
    private final Scheduling scheduling;
    private final List<String> common = new ArrayList<>(FLAGS);
    private @Nullable Fingerprints fingerprints;

    public JvmCommand(Cluster cluster) {
        scheduling =
                new Scheduling(cluster.localSlots().stream().map(Slot::tier).toList());
        folder = cluster.folder();
        topology = cluster.topology();
        common.add("-Djava.library.path=" + System.getProperty("java.library.path"));
        common.add("-cp");
        common.add(classPath().map(Path::toString).collect(Collectors.joining(File.pathSeparator)));
    }

    /** A node runs in the cluster's folder, where relative entries would mean something else. */
    private static Stream<Path> classPath() {
        return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(entry -> !entry.isEmpty())
                .map(entry -> Path.of(entry).toAbsolutePath());
    }

    public static Path aotCache(Path caches, Tier tier) {
        return caches.resolve(tier.label() + ".aot");
    }

    /** The flag that starts a node from the given folder of caches. */
    public static String aotCacheFlag(Path caches, Tier tier) {
        return "-XX:AOTCache=" + aotCache(caches, tier);
    }

    private static List<String> aotFlags(Tier tier) {
        String caches = System.getProperty(AOT_CACHE_PROPERTY, "");
        Path cache = aotCache(Path.of(caches), tier);
        if (caches.isEmpty() || !Files.isRegularFile(cache)) {
            return List.of();
        }
        return List.of(
                aotCacheFlag(Path.of(caches), tier),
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
                : Stream.concat(SERIAL.stream(), Stream.of("-Xms" + heapMib + "m", "-Xmn" + youngMib(heapMib) + "m"))
                        .toList();
    }

    /**
     * A pause is as long as copying the calls in flight, whatever the generation's size. With few of them, they stay out
     * of the slowest hundredth of the answers. See journal/tiers-cost.md.
     */
    private static int youngMib(int heapMib) {
        return Math.max(heapMib / 8, heapMib < LARGE_HEAP_MIB ? 0 : Math.min(heapMib * 3 / 8, AMPLE_YOUNG_MIB));
    }

    /** Of these, a later flag does not replace an earlier. */
    private static boolean choosesCollector(String flag) {
        return flag.matches("-XX:\\+Use(Serial|Parallel|G1|Z|Shenandoah|Epsilon)GC");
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

    ProcessBuilder of(Daemon daemon, Launch launch) {
        return switch (daemon) {
            case Slot slot -> ofNode(slot, launch, List.of(), filesOf(slot));
            case ControlDaemon control -> ofControl(control, launch);
        };
    }

    /** The same for all nodes that one standby could stand in for. */
    public String fingerprint(Slot slot, Launch launch) {
        if (fingerprints == null) {
            fingerprints = new Fingerprints(
                    Stream.concat(classPath(), Stream.of(Path.of(java()))).toList());
        }
        return slot.kind() + "-" + fingerprints.of(ofStandby(slot, launch, folder.dir()));
    }

    public ProcessBuilder ofStandby(Slot slot, Launch launch, Path dir) {
        return ofNode(slot, launch, STANDBY, filesOfStandby(dir));
    }

    public ProcessBuilder ofRehearsal(Launch launch, Path dir, boolean onIdleCpu) {
        List<String> words = prefix(launch);
        words.addAll(onIdleCpu ? Scheduling.ON_IDLE_CPU : List.of());
        words.add(java());
        words.addAll(common);
        words.addAll(aotFlags(Tier.STORE));
        words.addAll(REHEARSAL);
        return command(words, filesOfStandby(dir), launch);
    }

    private OwnFiles filesOf(Daemon daemon) {
        return new OwnFiles(NodeConfigs.file(folder, daemon), NodeConfigs.temporaryFolder(folder, daemon));
    }

    private OwnFiles filesOfStandby(Path dir) {
        return new OwnFiles(dir, new Standbys(folder).temporaryFolder());
    }

    private ProcessBuilder ofControl(ControlDaemon daemon, Launch launch) {
        List<String> words = prefix(launch);
        words.add(java());
        words.addAll(common);
        // Of the tiers, the store runs most of the same code.
        words.addAll(aotFlags(Tier.STORE));
        words.addAll(SERIAL);
        words.addAll(FRUGAL);
        // They may say how names are resolved.
        topology.tier(Tier.STORE).jvmFlags().stream()
                .filter(flag -> flag.startsWith("-D"))
                .forEach(words::add);
        // An agent launches nodes as this process would.
        words.add("-D" + AOT_CACHE_PROPERTY + "=" + System.getProperty(AOT_CACHE_PROPERTY, ""));
        words.add("-D" + CORES_PROPERTY + "=" + cores());
        return command(words, filesOf(daemon), launch);
    }

    /** Of the machine. An agent's own JVM is told that it has one. */
    public static int cores() {
        return Integer.getInteger(CORES_PROPERTY, Runtime.getRuntime().availableProcessors());
    }

    /** An agent knows its folder only as its working directory, but the list of processes should name it. */
    private static String realPath(Path file) {
        try {
            return file.toFile().getCanonicalPath();
        } catch (IOException e) {
            throw new ClusterException("cannot find " + file, e);
        }
    }

    private static String java() {
        return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }

    private static List<String> prefix(Launch launch) {
        List<String> words = new ArrayList<>(launch.prefix());
        if (launch.detached()) {
            words.addFirst("setsid");
        }
        words.addAll(Privacy.UMASK);
        return words;
    }

    private static ProcessBuilder command(List<String> words, OwnFiles own, Launch launch) {
        words.add("-Djava.io.tmpdir=" + realPath(own.temporary()));
        words.addAll(List.of(launch.mainClass(), realPath(own.argument())));
        ProcessBuilder command = new ProcessBuilder(words);
        // glibc otherwise gives each thread an arena, and each arena keeps what was freed in it.
        command.environment().put("MALLOC_ARENA_MAX", "2");
        return command;
    }

    private ProcessBuilder ofNode(Slot slot, Launch launch, List<String> compilerFlags, OwnFiles own) {
        TierPlan plan = topology.tier(slot.tier());
        List<String> words = prefix(launch);
        words.addAll(scheduling.prefixFor(slot.tier()));
        if (!plan.cpus().isEmpty()) {
            words.addAll(List.of(
                    "taskset", "-c", plan.cpus().stream().map(String::valueOf).collect(Collectors.joining(","))));
        }
        words.add(java());
        words.addAll(common);
        words.addAll(aotFlags(slot.tier()));
        int heapMib = slot.tier() == Tier.STORE ? Math.max(plan.heapMib(), LEAST_STORE_HEAP_MIB) : plan.heapMib();
        words.add("-Xmx" + heapMib + "m");
        words.addAll(collectorFlags(slot.tier(), heapMib));
        if (plan.heapMib() >= ROOMY_HEAP_MIB) {
            words.addAll(ROOMY);
        }
        if (slot.tier() == Tier.STORE) {
            words.add(TRIM);
        }
        words.addAll(scheduling.compilerFlags(cores()));
        words.addAll(compilerFlags);
        if (plan.jvmFlags().stream().anyMatch(JvmCommand::choosesCollector)) {
            words.removeIf(JvmCommand::choosesCollector);
        }
        words.addAll(plan.jvmFlags());
        words.addAll(launch.jvmFlags());
        ProcessBuilder command = command(words, own, launch);
        if (slot.tier() == Tier.STORE && plan.heapMib() >= ROOMY_HEAP_MIB) {
            // Huge pages for its caches and filters, which lie outside the heap and are read at random.
            command.environment().put("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");
        }
        command.environment().putAll(launch.environment());
        return command;
    }
}
