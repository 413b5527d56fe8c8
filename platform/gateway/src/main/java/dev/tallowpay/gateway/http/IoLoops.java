package dev.tallowpay.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tallowpay.rpc.HelperLoops;
import dev.tallowpay.rpc.Loop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The loops that serve a server's connections: the node's own while that has room, and helpers while it has not. TLS
 * handshakes have a loop of their own, so that a storm of them takes one core at most, and delays no request. Used on the
 * node's loop.
 */
final class IoLoops {
    /** Only its own thread may use the parts of one. */
    record IoLoop(Connections connections, Entrance entrance) {
        void run(Consumer<IoLoop> task) {
            if (connections.onThread()) {
                task.accept(this);
            } else {
                connections.loop().execute(() -> task.accept(this));
            }
        }
    }

    /** Helpers work only when there is plenty, so they always let a batch gather. */
    private static final Duration HELPER_TURN_PAUSE = Duration.ofMillis(1);

    /** Connections stay only for moments on the loop of handshakes, so it gets one part in so many of the limits. */
    private static final int HANDSHAKES_SHARE = 4;

    private final ThreadMXBean cpu = ManagementFactory.getThreadMXBean();
    private final IoThreads threads;
    private final BiFunction<Loop, Integer, IoLoop> factory;
    private final Spreading spreading;
    private final IoLoop home;
    private final List<IoLoop> all = new CopyOnWriteArrayList<>();
    private final @Nullable IoLoop handshakes;
    private final AtomicInteger placed = new AtomicInteger();
    private volatile boolean spread;
    private boolean settled;
    private long lookedAt;
    private long cpuNanos;

    /** {@code factory} is called on each loop, with the number of loops among which it shares the limits. */
    IoLoops(Loop node, IoThreads threads, boolean tls, BiFunction<Loop, Integer, IoLoop> factory) {
        this.threads = threads;
        this.factory = factory;
        this.spreading = new Spreading(threads, IoLoops::allowedCores, node::machinePressure);
        this.home = factory.apply(node, 1);
        all.add(home);
        this.handshakes = tls ? start(node, 0, HANDSHAKES_SHARE) : null;
        if (handshakes != null) {
            handshakes.run(own -> own.connections().passOnTo(() -> next().connections()));
        }
        if (threads.helpers() > 0) {
            lookedAt = node.nanos();
            cpuNanos = cpuNanos();
            node.every(threads.period(), () -> look(node));
        }
    }

    IoLoop home() {
        return home;
    }

    /** Where a new connection belongs. */
    IoLoop entrance() {
        return handshakes != null ? handshakes : next();
    }

    /** Where a connection is to be served. Any thread may ask. */
    private IoLoop next() {
        return spread ? all.get(1 + Math.floorMod(placed.getAndIncrement(), threads.helpers())) : home;
    }

    List<IoLoop> all() {
        return Stream.concat(Stream.ofNullable(handshakes), all.stream()).toList();
    }

    void onEach(Consumer<IoLoop> task) {
        all().forEach(loop -> loop.run(task));
    }

    private IoLoop start(Loop node, int number, int sharers) {
        Loop helper = HelperLoops.start(node, number, HELPER_TURN_PAUSE);
        return CompletableFuture.supplyAsync(() -> factory.apply(helper, sharers), helper)
                .join();
    }

    /** From now on, connections stay where they are. */
    void settle() {
        settled = true;
    }

    int helpersInUse() {
        return spread ? threads.helpers() : 0;
    }

    private void look(Loop node) {
        if (settled) {
            return;
        }
        long used = cpuNanos() - cpuNanos;
        long elapsed = node.nanos() - lookedAt;
        cpuNanos += used;
        lookedAt += elapsed;
        double load = (double) used / elapsed;
        boolean shed = false;
        for (IoLoop loop : all) {
            shed |= loop.connections().handler().hasShed();
        }
        boolean wanted = spreading.wanted(load, shed);
        while (wanted && all.size() <= threads.helpers()) {
            all.add(start(node, all.size(), threads.helpers()));
        }
        spread = wanted;
        if (spread) {
            home.connections().handOver(() -> next().connections());
        } else {
            all.subList(1, all.size())
                    .forEach(helper -> helper.run(own -> own.connections().handOver(home::connections)));
        }
    }

    /** It can change at any time, and a node's JVM is told that it has one processor, to keep its own threads few. */
    private static int allowedCores() {
        String field = "Cpus_allowed:";
        try {
            return Files.readAllLines(Path.of("/proc/thread-self/status"), ISO_8859_1).stream()
                    .filter(line -> line.startsWith(field))
                    .map(line -> line.substring(field.length()).strip().replace(",", ""))
                    .mapToInt(mask -> new BigInteger(mask, 16).bitCount())
                    .sum();
        } catch (IOException outOfDescriptors) {
            return 1;
        }
    }

    private long cpuNanos() {
        long sum = 0;
        for (IoLoop loop : all) {
            sum += cpu.getThreadCpuTime(loop.connections().thread().threadId());
        }
        return sum;
    }
}
