package dev.tallowpay.cli;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.remote.Copies;
import dev.tallowpay.cluster.remote.Neighbours;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "token", description = "Prints a bearer token.")
final class TokenCommand implements Runnable {
    @Mixin
    private ClusterDir dir = new ClusterDir();

    @Parameters(paramLabel = "SUBJECT", description = "shopper:ID, merchant:ID or operator:ID.")
    private String subject = "";

    @Option(names = "--hours", paramLabel = "N", description = "How long it is good for. Default: ${DEFAULT-VALUE}.")
    private int hours = 24;

    @Option(names = "--scope", paramLabel = "read", description = "Makes a token that can only read.")
    private @Nullable String scope;

    @Override
    public void run() {
        if (hours < 1) {
            throw new InputException("--hours must be at least 1");
        }
        if (scope != null && !scope.equals("read")) {
            throw new InputException("the only --scope is 'read'");
        }
        Cluster cluster = dir.open();
        if (!Copies.standIn(cluster)) {
            new Neighbours(cluster).catchUp();
        }
        System.out.println(cluster.token(subject, Duration.ofHours(hours), scope != null));
    }
}
