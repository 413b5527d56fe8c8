package dev.tallowpay.node;

import dev.tallowpay.control.node.ViewCache;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Tier;
import dev.tallowpay.node.admin.ProcessMetrics;
import dev.tallowpay.node.config.NodeConfig;
import dev.tallowpay.node.control.FirstView;
import dev.tallowpay.node.control.MemberProcess;
import dev.tallowpay.node.control.ViewFolder;
import dev.tallowpay.node.standby.StandbyFolder;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.security.Security;
import java.util.Optional;

/** Runs one node as this whole process: it owns the logs, the signals and the exit. */
public final class Launcher {
    private static final int EXIT_CRASH = 1;
    private static final int EXIT_USAGE = 2;

    private Launcher() {}

    /** Returns once the node has started; its loop keeps the process alive. */
    public static void run(String[] args, Assembly assembly) {
        if (args.length != 1) {
            System.err.println("A node takes one argument, its configuration file. Start nodes with 'tallowpay up'.");
            System.exit(EXIT_USAGE);
        }
        Thread.setDefaultUncaughtExceptionHandler(Launcher::crash);
        try {
            Path argument = Path.of(args[0]);
            if (StandbyFolder.isOne(argument)) {
                standBy(new Standby(argument), assembly);
            } else {
                start(NodeConfig.read(argument), assembly, false);
            }
        } catch (IOException e) {
            crash(Thread.currentThread(), e);
        }
    }

    private static void standBy(Standby standby, Assembly assembly) throws IOException {
        standby.rehearse(assembly);
        Optional<NodeConfig> place = standby.awaitPlace();
        if (place.isPresent()) {
            ProcessMetrics.countCpuFromNow();
            start(place.get(), assembly, true);
        }
    }

    private static void start(NodeConfig config, Assembly assembly, boolean warm) throws IOException {
        prepare(config.name());
        ViewCache cache = new ViewFolder(config.views()).open(config.id(), config.host());
        Node self = placeOf(config, cache);
        if (self.getTier() == Tier.CONTROL) {
            MemberProcess.start(config, self, cache);
        } else {
            FirstView.await(config, cache);
            stopOnSignal(RunningNode.start(config, placeOf(config, cache), cache, assembly, warm));
        }
        System.getLogger(Launcher.class.getName())
                .log(Level.INFO, "started as pid " + ProcessHandle.current().pid() + (warm ? ", from a standby" : ""));
    }

    /** Sets up the logs and the handling of errors, for any of a cluster's processes. Call it first. */
    public static void prepare(String name) {
        Thread.setDefaultUncaughtExceptionHandler(Launcher::crash);
        JsonLog.install(name);
        // Addresses are kept until a dial fails, and must then be looked up afresh.
        Security.setProperty("networkaddress.cache.ttl", "0");
        Security.setProperty("networkaddress.cache.negative.ttl", "0");
    }

    static Node placeOf(NodeConfig config, ViewCache cache) throws IOException {
        return new Cluster(cache.view())
                .node(config.id())
                .filter(node -> node.getStage() != Node.Stage.LOST)
                .orElseThrow(() -> new IOException("the cluster has no " + config.name() + " here any more"));
    }

    static void stopOnSignal(RunningNode node) {
        Runnable stop = () -> {
            node.drainAndStop();
            JsonLog.flushInstalled();
        };
        Runtime.getRuntime().addShutdownHook(new Thread(stop, "drain"));
    }

    /** Ends the process without draining it, but with its log written. */
    public static void halt(int status) {
        try {
            JsonLog.flushInstalled();
        } finally {
            Runtime.getRuntime().halt(status);
        }
    }

    /** State that an error has passed through cannot be trusted. Peers cope with a dead node, but not with a wrong one. */
    private static void crash(Thread thread, Throwable error) {
        try {
            System.getLogger(Launcher.class.getName())
                    .log(Level.ERROR, "ending after an error on thread " + thread.getName(), error);
        } finally {
            halt(EXIT_CRASH);
        }
    }
}
