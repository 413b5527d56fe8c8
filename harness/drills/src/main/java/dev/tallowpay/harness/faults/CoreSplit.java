package dev.tallowpay.harness.faults;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps the load generator and the nodes on different cores. Sharing them, each slows the other most just when the cluster
 * is full, which no crowd of real devices does.
 */
public record CoreSplit(List<Integer> nodes, List<Integer> generator) {
    /** Both may use every core. */
    public static final CoreSplit NONE = new CoreSplit(List.of(), List.of());

    private static final double GENERATOR_SHARE = 0.25;

    /** At three times capacity most callers are waiting to retry, which doubles the cost of an attempt. */
    private static final double GENERATOR_SHARE_IN_OVERLOAD = 0.375;

    /** With fewer, the generator's loop would share its only core with its own compiler and collector. */
    private static final int FEWEST_CORES = 8;

    private static final String ALLOWED = "Cpus_allowed_list:";

    /** {@code taskset} gives up if a thread ends while it works through them. */
    private static final int TRIES = 5;

    /** Undoes {@link #confineGenerator}. */
    public interface Confinement extends AutoCloseable {
        @Override
        void close() throws IOException;
    }

    /** Of the cores that this process may use. */
    public static CoreSplit ofThisProcess(boolean overload) throws IOException {
        String allowed = Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(ALLOWED))
                .findFirst()
                .orElseThrow();
        return of(
                allowed.substring(ALLOWED.length()).strip(),
                Runtime.getRuntime().availableProcessors(),
                overload);
    }

    /** Takes a list such as {@code 0-3,8}. A container's quota may be worth fewer cores, and cannot be split. */
    static CoreSplit of(String allowed, int usable, boolean overload) {
        List<Integer> cores = Arrays.stream(allowed.split(","))
                .map(range -> range.split("-", -1))
                .flatMapToInt(ends ->
                        IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1])))
                .boxed()
                .toList();
        int firstOwn = cores.size()
                - (int) Math.round(cores.size() * (overload ? GENERATOR_SHARE_IN_OVERLOAD : GENERATOR_SHARE));
        return cores.size() < FEWEST_CORES || usable < cores.size()
                ? NONE
                : new CoreSplit(cores.subList(0, firstOwn), cores.subList(firstOwn, cores.size()));
    }

    /** Goes before a node's command. */
    public List<String> nodePrefix() {
        return nodes.isEmpty() ? List.of() : List.of(Tool.TASKSET.locate().toString(), "--cpu-list", list(nodes));
    }

    /** Moves this process to the generator's cores. Meanwhile the JVM counts only those. */
    public Confinement confineGenerator() throws IOException {
        if (generator.isEmpty()) {
            return () -> {};
        }
        moveTo(list(generator));
        return () -> moveTo(list(nodes) + "," + list(generator));
    }

    private static void moveTo(String cores) throws IOException {
        for (int tries = 1; ; tries++) {
            try {
                Tool.TASKSET.run(
                        "",
                        "--all-tasks",
                        "--pid",
                        "--cpu-list",
                        cores,
                        Long.toString(ProcessHandle.current().pid()));
                return;
            } catch (IOException e) {
                if (tries == TRIES) {
                    throw e;
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                return;
            }
        }
    }

    private static String list(List<Integer> cores) {
        return cores.stream().map(String::valueOf).collect(joining(","));
    }
}
