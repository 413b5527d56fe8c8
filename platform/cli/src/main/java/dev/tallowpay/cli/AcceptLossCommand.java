package dev.tallowpay.cli;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.cut.AcceptedLoss;
import dev.tallowpay.cluster.start.Rollback;
import dev.tallowpay.domain.OrderIds;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.Party;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "accept-loss",
        description = "Brings back what the archive has of a group's lost history, and books the rest as lost.")
final class AcceptLossCommand implements Callable<Integer> {
    @Mixin
    private ClusterDir dir = new ClusterDir();

    @Parameters(paramLabel = "GROUP", description = "The number that 'up' and 'status' give.")
    private int group;

    @Option(
            names = "--give-up",
            description = "Goes on without the copies of lost writes that cannot be found, read or used.")
    private boolean giveUp;

    @Override
    public Integer call() throws IOException {
        Cluster cluster = dir.toChange().openOriginal();
        // The archive may have been out of reach when the cluster started.
        new Rollback(cluster, System.out::println).applyArchivedGuards();
        AcceptedLoss loss = new AcceptedLoss(cluster, giveUp, AcceptLossCommand::idOf, System.out::println);
        boolean unbooked = loss.accept(group);
        System.out.println("Store group " + group + " takes writes again.");
        if (unbooked) {
            try {
                System.out.printf("%,d minor units are booked to the account of losses.%n", -loss.book());
            } catch (IOException e) {
                throw new IOException("the loss is not booked yet, because " + e.getMessage() + "; run this again", e);
            }
        }
        return ExitCode.OK;
    }

    private static String idOf(Party merchant, OrderId order) {
        return OrderIds.ofSerial(
                        OrderIds.shopperOf(order), order.getSerial().toByteArray(), Span.of(Names.subject(merchant)))
                .text();
    }
}
