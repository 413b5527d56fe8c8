package dev.tallowpay.node;

import java.io.IOException;
import java.nio.file.Path;

/** Several nodes in one JVM. It serves the training run, so that one AOT cache has the classes of every tier. */
public final class AllInOne {
    private AllInOne() {}

    public static void main(String[] configFiles) throws IOException {
        JsonLog.install("all");
        for (String file : configFiles) {
            Launcher.stopOnSignal(RunningNode.start(NodeConfig.read(Path.of(file)), new Assembly() {}));
        }
    }
}
