package dev.tallowpay.cluster.process;

import java.util.List;
import java.util.Map;

/**
 * How to start one node's process.
 *
 * @param mainClass a class whose {@code main} calls {@link dev.tallowpay.node.Launcher#run}
 * @param jvmFlags added after the standard ones, so that they win
 * @param prefix a command that is put before {@code java}; it must exec it, so that the pid stays the node's
 * @param detached whether it gets a session of its own, and so hears nothing of the terminal's Ctrl-C or hang-up
 */
public record Launch(
        String mainClass,
        List<String> jvmFlags,
        Map<String, String> environment,
        List<String> prefix,
        boolean detached) {
    public static final Launch PRODUCTION = new Launch(MainClasses.NODE, List.of(), Map.of(), List.of());

    public Launch(String mainClass, List<String> jvmFlags, Map<String, String> environment, List<String> prefix) {
        this(mainClass, jvmFlags, environment, prefix, true);
    }

    /** For another program, which is to run in the same session and on the same cores. */
    public Launch forMain(String main) {
        return new Launch(main, List.of(), Map.of(), prefix, detached);
    }

    public Launch attached() {
        return new Launch(mainClass, jvmFlags, environment, prefix, false);
    }
}
