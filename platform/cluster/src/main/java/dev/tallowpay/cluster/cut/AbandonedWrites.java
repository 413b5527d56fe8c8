package dev.tallowpay.cluster.cut;

import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.files.Folders;
import dev.tallowpay.store.archive.MountedFolder;
import dev.tallowpay.store.backup.AbandonedLog;
import dev.tallowpay.store.backup.KeptLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Lists, for an operator to reconcile, the writes that the archive has of a group and that going on from its data gives up.
 * It changes nothing in the store. See journal/abandoned-writes.md.
 */
record AbandonedWrites(Cluster cluster, int group, OrderNames orders, Consumer<String> report) {
    private static final DateTimeFormatter STAMP =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    /** The list is durable when this returns. Each run makes a file of its own, unless there is nothing to list. */
    void list() throws IOException {
        Path scratch = Files.createTempDirectory(cluster.dir(), "recovering-");
        try (Aliases alias = Aliases.of(Map.of("scratch", scratch));
                ObjectStore store = MountedFolder.openSigned(
                        cluster.topology().archive().orElseThrow().location(),
                        cluster.view().getIdentity().getCluster())) {
            Path draft = Files.createTempFile(scratch, "list", "");
            var kept = new KeptHistory(cluster);
            var lines = new AbandonedLines(draft, kept, orders);
            try (lines) {
                var log = new AbandonedLog(
                        store, cluster.view(), alias.path("scratch").resolve("group"), lines);
                log.read(group, kept.logOf(group));
                for (int unknown : AbandonedLog.unknownGroups(store, cluster.view())) {
                    log.read(unknown, KeptLog.NONE);
                }
                lines.finish();
            }
            if (Files.size(draft) > 0) {
                report.accept(
                        "The archive has %s writes that store group %s would go on without. They are listed in %s%s."
                                .formatted(
                                        lines.writes(),
                                        group,
                                        publish(cluster.dir(), draft, "group-" + group),
                                        lines.isWhole() ? "" : ", which also says where its log is missing"));
            }
        } finally {
            Folders.delete(scratch);
        }
    }

    /** Moves a list to its place in the cluster's folder, under a name that begins as given. */
    static Path publish(Path dir, Path draft, String name) throws IOException {
        Path folder = dir.toAbsolutePath().resolve("abandoned");
        Path file = folder.resolve("%s-%s.jsonl".formatted(name, STAMP.format(Instant.now())));
        Folders.sync(draft);
        Folders.create(folder);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        Folders.sync(folder);
        return file;
    }
}
