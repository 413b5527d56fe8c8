package dev.tallowpay.cli;

import dev.tallowpay.cluster.cut.Restore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "restore", description = "Makes a new cluster folder from a backup. Starts nothing.")
final class RestoreCommand implements Callable<Integer> {
    @Option(names = "--from", required = true, paramLabel = "B", description = "The backup.")
    private Path from = Path.of("");

    @Option(
            names = "--dir",
            required = true,
            paramLabel = "D",
            description = "A new folder, or one fresh from 'init' if the topology is to differ.")
    private Path dir = Path.of("");

    @Option(names = "--host", paramLabel = "H", description = "Restores only this host's share. Run it on every host.")
    private Optional<String> host = Optional.empty();

    @Option(
            names = "--token-keys",
            paramLabel = "K",
            description = "Chooses among the token keys that a refused restore has listed.")
    private Optional<String> tokenKeys = Optional.empty();

    @Override
    public Integer call() throws IOException {
        Restore.Result restored = Restore.run(from, dir, host, tokenKeys);
        System.out.printf(
                "Restored %s as of %s. Start it with 'up'.%n"
                        + "Later writes are forgotten, acknowledged or not, and their keys are open again: a caller who"
                        + " repeats one is charged anew, and a key that was closed or declined can take effect.%n",
                dir, restored.began());
        if (restored.seeded() < restored.storeNodes()) {
            System.out.printf(
                    "It has the data of %d of the %d store nodes; the others belong on other machines. Each host needs"
                            + " 'restore --host', in its own copy of one folder from 'init'.%n",
                    restored.seeded(), restored.storeNodes());
        }
        System.out.println(restored.keysFrom()
                        .map(place -> "The token keys are those of " + place
                                + ". If a rotation has not reached that folder, put")
                        .orElse(
                                "Every token key that was found has been retired, so this folder has a new one. Issue new tokens, or put")
                + " the cluster's newest keys in their place before 'up'.");
        restored.issuers()
                .forEach(issuer -> System.out.printf(
                        "It accepts the tokens of %s for the audience %s, in the role %s.%n",
                        issuer.issuer(), issuer.audience(), issuer.role().label()));
        return ExitCode.OK;
    }
}
