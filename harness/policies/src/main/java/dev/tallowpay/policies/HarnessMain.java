package dev.tallowpay.policies;

import dev.tallowpay.node.Launcher;

/** A node as drills start it. Production nodes have another main class, and none of this module. */
public final class HarnessMain {
    private HarnessMain() {}

    public static void main(String[] args) {
        Launcher.run(args, new HarnessAssembly(HarnessSettings.fromSystemProperties()));
    }
}
