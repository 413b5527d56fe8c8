package dev.tallowpay.node;

/** A production node. It takes its configuration file and nothing else: there are no switches. */
public final class Main {
    private Main() {}

    public static void main(String[] args) {
        Launcher.run(args, new Assembly() {});
    }
}
