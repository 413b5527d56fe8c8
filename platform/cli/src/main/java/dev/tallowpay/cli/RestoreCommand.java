package dev.tallowpay.cli;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.cluster.cut.ArchiveCut;
import dev.tallowpay.cluster.cut.Restore;
import dev.tallowpay.cluster.topology.TopologyWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "restore", description = "Makes a new cluster folder from a backup or an archive. Starts nothing.")
final class RestoreCommand implements Callable<Integer> {
    @Option(
            names = "--from",
            required = true,
            paramLabel = "B",
            description = "A backup, or an archive: its folder or s3://BUCKET/PREFIX.")
    private String from = "";

    @Option(
            names = "--dir",
            required = true,
            paramLabel = "D",
            description = "A new folder, or one fresh from 'init' if the topology is to differ.")
    private Path dir = Path.of("");

    @Option(names = "--host", paramLabel = "H", description = "Restores only this host's share. Run it on every host.")
    private Optional<String> host = Optional.empty();

    @Mixin
    private ArchiveOptions archive = new ArchiveOptions();

    @Override
    public Integer call() throws IOException {
        Restore.Result restored = restore();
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
        System.out.println("Its first start draws a new token key, so issue new tokens then.");
        if (restored.otherAuthority()) {
            System.out.println(
                    "Its gateways have other certificates than before, so callers need its tls/ca.pem. To keep the"
                            + " old ones, put the old cluster's wrapping.key in an empty folder before any 'init', and restore into that.");
        }
        if (restored.access().requiresOffers() || !restored.access().limits().isEmpty()) {
            System.out.printf(
                    "It keeps the cut's guards: offers are %s, and topology.yaml has limits for %d callers. To lift one, run"
                            + " 'apply' after 'up'.%n",
                    restored.access().requiresOffers() ? "required" : "optional",
                    restored.access().limits().size());
        }
        restored.access()
                .issuers()
                .forEach(issuer -> System.out.printf(
                        "It accepts the tokens of %s for the audience %s, in the role %s.%n",
                        issuer.issuer(), issuer.audience(), issuer.role().label()));
        if (!restored.leftOut().isEmpty()) {
            System.out.println(
                    "These issuers are left out, since they may have been removed after the cut. Put those that you still"
                            + " trust under 'issuers:' in topology.yaml, and run 'apply' after 'up':");
            restored.leftOut().forEach(issuer -> System.out.println("  - " + TopologyWriter.line(issuer)));
        }
        return ExitCode.OK;
    }

    private Restore.Result restore() throws IOException {
        Optional<ArchiveLocation> location = archive.locate(from);
        if (location.isEmpty()) {
            return Restore.run(Path.of(from), dir, host);
        }
        try (ArchiveCut cut = archive.open(location.get())) {
            System.out.printf(
                    "Taking cluster %s at %s. Its writes after that are lost; the archive last heard of it at %s.%n",
                    cut.cluster(), cut.time(), cut.lastHeard());
            cut.behind()
                    .forEach((group, time) -> System.out.printf(
                            "The log of store group %s ends at %s, so its later writes are lost too. 'up' will say that it has lost"
                                    + " history; then run 'accept-loss %s'. To take all groups back that far instead, give --to %s.%n",
                            group, time, group, time));
            if (host.isPresent()) {
                System.out.printf("Every host must take this cut: --cluster %s --to %s%n", cut.cluster(), cut.time());
            }
            return Restore.run(cut, dir, host);
        }
    }
}
