package dev.tallowpay.harness.drill;

import dev.tallowpay.harness.faults.PrivateNetwork;
import dev.tallowpay.harness.history.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Records a run in a network namespace of its own. The load generator has to be in there with the
 * nodes, and a running JVM cannot move, so a second one is started.
 */
public final class IsolatedRun {
    private IsolatedRun() {}

    static void record(List<String> launcher, DrillOptions options, Consumer<String> notes)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(launcher);
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        // Netty warns when it finds no network card to name the machine by.
        command.add("-Dio.netty.machineId=02:00:00:00:00:01");
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), IsolatedRun.class.getName()));
        command.add(Json.MAPPER.writeValueAsString(options));
        Process child = new ProcessBuilder(command).redirectErrorStream(true).start();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(child), "stop-isolated-run"));
        try (BufferedReader output = child.inputReader()) {
            output.lines().forEach(notes);
            if (child.waitFor() != 0) {
                throw new IOException("the run in the private network ended with code " + child.exitValue());
            }
        } finally {
            stop(child);
        }
    }

    /** Waits while the child kills its nodes. */
    private static void stop(Process child) {
        child.toHandle().destroy();
        child.onExit().join();
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Thread.ofPlatform().daemon().start(IsolatedRun::exitWithParent);
        DrillOptions options = Json.MAPPER.readValue(arguments[0], DrillOptions.class);
        int code = 1;
        try {
            new Run(Drill.scenario(options), options, PrivateNetwork.enter(), System.out::println).record();
            code = 0;
        } catch (IOException | RuntimeException e) {
            System.out.println(e);
        } finally {
            System.exit(code);
        }
    }

    /** The parent sends nothing, so the input ends when it does, even if it is killed. */
    private static void exitWithParent() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            System.out.println("lost the parent process: " + e);
        }
        System.exit(1);
    }
}
