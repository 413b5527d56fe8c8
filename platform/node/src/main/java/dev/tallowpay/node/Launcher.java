package dev.tallowpay.node;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;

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
            NodeConfig config = NodeConfig.read(Path.of(args[0]));
            JsonLog.install(config.name());
            stopOnSignal(RunningNode.start(config, assembly));
        } catch (IOException e) {
            crash(Thread.currentThread(), e);
        }
    }

    static void stopOnSignal(RunningNode node) {
        Runtime.getRuntime().addShutdownHook(new Thread(node::drainAndStop, "drain"));
    }

    /** State that an error has passed through cannot be trusted. Peers cope with a dead node, but not with a wrong one. */
    private static void crash(Thread thread, Throwable error) {
        try {
            System.getLogger(Launcher.class.getName())
                    .log(Level.ERROR, "ending after an error on thread " + thread.getName(), error);
        } finally {
            Runtime.getRuntime().halt(EXIT_CRASH);
        }
    }
}
