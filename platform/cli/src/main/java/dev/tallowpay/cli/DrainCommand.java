package dev.tallowpay.cli;

import dev.tallowpay.cluster.change.Maintenance;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "drain",
        description =
                "Moves callers and leaders off a host, which may then be stopped with no alert and no repair. Run it on any one host.")
final class DrainCommand implements Runnable {
    @Mixin
    private ClusterDir dir = new ClusterDir();

    @Parameters(paramLabel = "HOST", description = "Its name in the topology.")
    private String host = "";

    @Option(names = "--undo", description = "Takes the host back into service.")
    private boolean undo;

    @Override
    public void run() {
        new Maintenance(dir.toChange().openOriginal(), host).set(!undo);
        System.out.println(
                undo
                        ? "Host " + host + " is in service."
                        : "Host " + host
                                + " is drained, and may be stopped. Once it is up again, run this with --undo.");
    }
}
