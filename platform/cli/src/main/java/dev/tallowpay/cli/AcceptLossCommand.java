package dev.tallowpay.cli;

import dev.tallowpay.cluster.cut.Groups;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "accept-loss", description = "Lets a store group that has lost history take writes again, without it.")
final class AcceptLossCommand implements Callable<Integer> {
    @Mixin
    private ClusterDir dir = new ClusterDir();

    @Parameters(paramLabel = "GROUP", description = "The number that 'up' and 'status' give.")
    private int group;

    @Override
    public Integer call() throws IOException {
        new Groups(dir.openOriginal()).acceptLoss(group);
        System.out.println("Store group " + group + " takes writes again. 'books' shows what the loss came to.");
        return ExitCode.OK;
    }
}
