package dev.tallowpay.cluster.training;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.launch.JvmCommand;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.process.Launch;
import dev.tallowpay.cluster.process.Processes;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.files.Folders;
import dev.tallowpay.node.Main;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.net.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Makes the AOT caches that nodes start from, one for each tier. A cluster takes every kind of request and loses some
 * nodes, while one node of each tier records the classes that it loads and how its code behaves.
 *
 * <p>The volume matters as much as the variety. Only a method that C2 compiled here leaves a profile, and only
 * with a profile can a node skip the slow code that would gather one.
 */
public final class Training {
    private static final int VISITS_BEFORE = 200;
    private static final int VISITS_AFTER = 600;
    private static final Duration STALL = Duration.ofMillis(600);

    private static final List<String> RECORDING = List.of(
            // So that seconds of load stand for minutes. Any lower, and C2 would distrust the counts.
            "-XX:Tier4InvocationThreshold=1000",
            "-XX:Tier4MinInvocationThreshold=120",
            "-XX:Tier4CompileThreshold=3000",
            "-XX:Tier4BackEdgeThreshold=8000",
            // It matters that C2 compiles a method, not how well.
            "-XX:MaxInlineLevel=1",
            "-XX:-DoEscapeAnalysis",
            // Loading and generating classes is hot here only for want of a cache, yet every node would compile it.
            "-XX:CompileCommand=quiet",
            "-XX:CompileCommand=exclude,jdk.internal.classfile.*::*",
            "-XX:CompileCommand=exclude,java.lang.invoke.InvokerBytecodeGenerator*::*",
            "-XX:CompileCommand=exclude,java.lang.invoke.LambdaForm::*",
            "-XX:CompileCommand=exclude,java.util.jar.*::*",
            "-XX:CompileCommand=exclude,java.util.zip.Zip*::*");
    /** The other nodes live too briefly to repay C2. */
    private static final List<String> SUPPORTING = List.of("-XX:TieredStopAtLevel=1");

    private final Path caches;
    private final String mainClass;
    private final List<String> jvmFlags;
    private final Cluster cluster;
    private final Set<String> recorders = ConcurrentHashMap.newKeySet();

    private Training(Path dir, Path caches, String mainClass, List<String> jvmFlags) {
        this.mainClass = mainClass;
        this.jvmFlags = jvmFlags;
        this.caches = caches;
        this.cluster = Setup.init(dir, topology()).launching(this::launch);
    }

    /** Takes the path of the folder of caches to make; for nodes other than the product's, also their main class and flags. */
    public static void main(String[] args) throws IOException, InterruptedException {
        make(args, _ -> {});
    }

    /** As {@link #main}. The guest gets the cluster's folder once its nodes run. */
    public static void make(String[] args, Consumer<Path> guest) throws IOException, InterruptedException {
        Path draft = Path.of(args[0] + ".draft");
        Folders.delete(draft);
        Path dir = Files.createTempDirectory("tallowpay-training");
        String mainClass = args.length > 1 ? args[1] : Main.class.getName();
        Training training = new Training(
                dir,
                Files.createDirectories(draft),
                mainClass,
                Stream.of(args).skip(2).toList());
        Runtime.getRuntime().addShutdownHook(new Thread(training::cleanUp));
        try {
            training.run(guest);
        } finally {
            // Its agent would keep this process alive.
            training.cluster.killAll();
        }
        Files.move(draft, Path.of(args[0]), StandardCopyOption.ATOMIC_MOVE);
    }

    /** The folder of the product's caches, if it has been made. */
    public static Optional<Path> productCaches() {
        String folder = System.getProperty(JvmCommand.AOT_CACHE_PROPERTY, "");
        return folder.isEmpty()
                ? Optional.empty()
                : Optional.of(Path.of(folder)).filter(Files::isDirectory);
    }

    /** Every node has a neighbour and the shard another to settle with. A spare stays down once it is killed. */
    private static Topology topology() {
        Topology topology = Topology.load("small");
        for (Tier tier : List.of(Tier.PRICING, Tier.LEDGER)) {
            topology = topology.withTier(tier, topology.tier(tier).withNodes(1, 1));
        }
        return topology;
    }

    private Launch launch(Slot slot) {
        List<String> flags = recorders.contains(slot.name())
                ? Stream.concat(RECORDING.stream(), Stream.of("-XX:AOTCacheOutput=" + cacheOf(slot)))
                        .toList()
                : SUPPORTING;
        return new Launch(
                mainClass, Stream.concat(flags.stream(), jvmFlags.stream()).toList(), Map.of(), List.of(), false);
    }

    private void run(Consumer<Path> guest) throws IOException, InterruptedException {
        recorders.addAll(List.of("gateway-0", "pricing-0", "ledger-0"));
        new Startup(cluster).up();
        guest.accept(cluster.dir());
        new Startup(cluster).start(slots("pricing-1", "ledger-1"));
        try (Visitors visitors = new Visitors(cluster, slots("gateway-0"), Set.of(0))) {
            visitors.come(VISITS_BEFORE);
            visitors.comeDuring(this::crash, VISITS_AFTER);
        }
        collectCaches(recorders.stream().map(cluster::slot).toList());
    }

    /** The store's recorder starts only now, so that it has a log to replay. It is killed last, and so is elected. */
    private void crash() {
        cluster.kill(slots("pricing-1", "ledger-1", "store-1", "store-2"));
        LockSupport.parkNanos(STALL.toNanos());
        cluster.kill(slots("store-0"));
        recorders.add("store-0");
        new Startup(cluster).up();
    }

    /** A JVM writes its cache as it exits. */
    private void collectCaches(List<Slot> recording) throws IOException {
        for (Slot slot : recording) {
            slot.adminUrl()
                    .resolve("/metrics")
                    .toURL()
                    .openConnection(Proxy.NO_PROXY)
                    .getInputStream()
                    .close();
        }
        cluster.kill(cluster.slots().stream()
                .filter(slot -> !recording.contains(slot))
                .toList());
        new Processes(new Folder(cluster.dir())).terminate(recording);
        for (Slot slot : recording) {
            if (!Files.exists(cacheOf(slot))) {
                throw new ClusterException(
                        slot.name() + " made no cache, having logged:\n" + Files.readString(cluster.logFile(slot)));
            }
        }
    }

    private Path cacheOf(Slot slot) {
        return JvmCommand.aotCache(caches, slot.tier());
    }

    private List<Slot> slots(String... names) {
        return Stream.of(names).map(cluster::slot).toList();
    }

    private void cleanUp() {
        cluster.killAll();
        try {
            Folders.delete(cluster.dir());
        } catch (IOException e) {
            throw new ClusterException("cannot delete " + cluster.dir(), e);
        }
    }
}
