package dev.tallowpay.node;

/** Runs one node in this process. */
public final class Launcher {
    private Launcher() {}

    /** Returns once the node has started; its loop keeps the process alive. */
    public static void run(String[] args, Assembly assembly) {
        System.err.println("not wired yet");
    }
}
