package dev.tallowpay.node;

import dev.tallowpay.files.ProcessOutput;
import dev.tallowpay.node.config.NodeConfig;
import dev.tallowpay.node.standby.StandbyFolder;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * A process before it is a node. It serves in a throwaway cluster until its code is compiled, drops all else, and waits to take a
 * node's place. Its working directory is the real cluster's folder throughout. See journal/rehearsed-processes.md.
 */
public final class Standby {
    private static final Duration POLL = Duration.ofMillis(40);
    private static final Duration QUIET_PERIOD = Duration.ofMillis(250);
    private static final Duration QUIET_CPU = Duration.ofMillis(20);

    private final StandbyFolder folder;
    private final String identity;
    private final long giveUpAt = System.nanoTime() + StandbyFolder.LONGEST_REHEARSAL.toNanos();

    public Standby(Path dir) {
        // Unlike the argument, this follows a folder that is renamed.
        folder = new StandbyFolder(StandbyFolder.PARENT.resolve(new StandbyFolder(dir).name()));
        identity = StandbyFolder.read(folder.pidFile());
        Launcher.prepare(folder.name());
    }

    /** Throws if the rehearsal is given up, or if anything of it is left. */
    public void rehearse(Assembly assembly) throws IOException {
        Leftovers leftovers = new Leftovers();
        for (String order = nextOrder(); !order.equals(StandbyFolder.FINISH); order = nextOrder()) {
            serve(order, assembly, leftovers);
        }
        awaitCompiler();
        leftovers.requireNone();
        folder.confirm(StandbyFolder.FINISH);
    }

    /** Returns the configuration of the node that this process is to be, and writes to its log from then on. Empty if dismissed. */
    public Optional<NodeConfig> awaitPlace() throws IOException {
        while (isListed()) {
            LockSupport.parkNanos(POLL.toNanos());
        }
        try (DirectoryStream<Path> pidFiles = Files.newDirectoryStream(Path.of("run"), "*.pid")) {
            for (Path file : pidFiles) {
                if (StandbyFolder.read(file).equals(identity)) {
                    NodeConfig config = NodeConfig.read(Path.of(file.toString().replaceFirst("pid$", "properties")));
                    ProcessOutput.appendTo(Path.of("logs", config.name() + ".log"));
                    return Optional.of(config);
                }
            }
        }
        return Optional.empty();
    }

    private void serve(String configFile, Assembly assembly, Leftovers leftovers) throws IOException {
        RehearsalNode node = RehearsalNode.start(Path.of(configFile), assembly);
        node.parts().forEach(leftovers::watch);
        folder.confirm(configFile);
        String stop = nextOrder();
        node.stop();
        folder.confirm(stop);
    }

    private String nextOrder() throws IOException {
        while (folder.hasDone(folder.order())) {
            if (!isListed() || System.nanoTime() - giveUpAt > 0) {
                throw new IOException("the rehearsal was given up");
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
        return folder.order();
    }

    private boolean isListed() {
        return !identity.isEmpty() && StandbyFolder.read(folder.pidFile()).equals(identity);
    }

    /** Nothing else is at work by now. */
    private static void awaitCompiler() {
        Duration before;
        do {
            before = cpuTime();
            LockSupport.parkNanos(QUIET_PERIOD.toNanos());
        } while (cpuTime().minus(before).compareTo(QUIET_CPU) > 0);
    }

    private static Duration cpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
