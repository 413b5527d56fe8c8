package dev.tallowpay.cluster.cut;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Conformity;
import dev.tallowpay.cluster.InputException;
import dev.tallowpay.cluster.TokenKeyFiles;
import dev.tallowpay.cluster.cut.KeyNote.Source;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Leaves word of a cluster's token keys wherever a restore will look for it. See {@link LatestKeys}. */
public final class KeyNews {
    private final Cluster cluster;
    private final KeyNote before;

    /** Make it before the keys change, so that it can tell which have gone. */
    public KeyNews(Cluster cluster) throws IOException {
        this.cluster = cluster;
        this.before = current(cluster);
    }

    /**
     * For a rotation. It tells the cluster's own backups and those that it descends from, and returns a line for each
     * that was out of reach.
     */
    public List<String> spread() throws IOException {
        KeyNote note = renewed(cluster, before);
        List<String> failures = new ArrayList<>(KnownBackups.updateKeys(cluster, note));
        for (Source source : note.sources()) {
            try {
                BackupFolder.notesOf(Path.of(source.backup()), source.cluster()).post(note);
            } catch (IOException | InputException e) {
                failures.add("The backup %s, which this cluster descends from, keeps its old token keys: %s."
                        .formatted(source.backup(), e.getMessage()));
            }
        }
        Stream.concat(Stream.of(cluster.id()), note.sources().stream().map(Source::cluster))
                .distinct()
                .forEach(id -> tellUser(id, note));
        own(cluster).post(note.withoutKeys());
        return failures;
    }

    /** For a backup. This host may have missed a rotation, so a key that the gateways do not accept counts as retired. Returns whether its keys are the gateways'. */
    static boolean enclose(Cluster cluster, Path backup) throws IOException {
        KeyNote note = current(cluster);
        Set<String> retired = new TreeSet<>(note.retired());
        Conformity conformity = new Conformity(cluster);
        Conformity.GatewayKeys gateways = conformity.tokenKeysOfGateways();
        Set<String> used = note.knownKeys().orElseThrow().broughtIntoUse();
        for (String key : note.held()) {
            if (gateways.accepted().contains(key)) {
                retired.remove(key);
            } else if (used.contains(key)
                    ? !gateways.accepted().isEmpty()
                    // The gateways may have yet to get a next key, unless its turn is past.
                    : conformity.replacedTokenKeys().contains(key)) {
                retired.add(key);
            }
        }
        // A silent host takes seconds, and this note would replace that of a rotation in the meantime.
        if (isOutdated(note, cluster)) {
            return enclose(cluster, backup);
        }
        if (gateways.same()) {
            note = note.confirmedNow();
        }
        KeyNote checked = note.retiring(retired);
        if (KnownBackups.isOwnFolder(cluster)) {
            try {
                own(cluster).post(checked.withoutKeys());
            } catch (IOException fullDisk) {
                // A restore then goes by the backup's note, as it does if the folder is gone.
            }
        }
        NoteBoard.in(backup, cluster.id()).post(checked);
        tellUser(cluster.id(), checked);
        return isOutdated(note, cluster) ? enclose(cluster, backup) : gateways.fit();
    }

    private static boolean isOutdated(KeyNote note, Cluster cluster) throws IOException {
        return !TokenKeyFiles.of(cluster).equals(note.keys());
    }

    /** For a restored folder. Nobody else hears of it before it rotates, so that a trial leaves no trace. */
    static void inherit(Cluster restored, LatestKeys latest) throws IOException {
        own(restored).post(first(restored, latest.retired(), latest.sources()).withoutKeys());
        restored.replacedTokenKeys().dispute(latest.disputed());
    }

    private static KeyNote current(Cluster cluster) throws IOException {
        // There are several if the folder has been moved or copied.
        Optional<KeyNote> last = own(cluster).notes().stream().max(Comparator.comparing(KeyNote::instant));
        return last.isPresent() ? renewed(cluster, last.get()) : first(cluster, Set.of(), List.of());
    }

    private static KeyNote renewed(Cluster cluster, KeyNote last) throws IOException {
        TokenKeyFiles keys = TokenKeyFiles.of(cluster);
        return noteOf(cluster, keys, last.confirmed(), last.holding(keys).retired(), last.sources());
    }

    private static KeyNote first(Cluster cluster, Set<String> retired, List<Source> sources) throws IOException {
        return noteOf(cluster, TokenKeyFiles.of(cluster), Instant.EPOCH.toString(), retired, sources);
    }

    /** A key that the operator has brought back into use is no longer retired. */
    private static KeyNote noteOf(
            Cluster cluster, TokenKeyFiles keys, String confirmed, Set<String> retired, List<Source> sources)
            throws IOException {
        Set<String> still = new TreeSet<>(retired);
        still.removeAll(keys.broughtIntoUse());
        return new KeyNote(
                cluster.id(),
                cluster.dir().toString(),
                KeyNote.authorOf(cluster),
                Instant.now().toString(),
                confirmed,
                keys.inUse(),
                keys.fingerprints(),
                still,
                keys,
                sources);
    }

    private static void tellUser(String cluster, KeyNote note) {
        try {
            NoteBoard.ofUser(cluster).post(note.withoutKeys());
        } catch (IOException noHome) {
            // A service's user may have none. The backups have been told.
        }
    }

    private static NoteBoard own(Cluster cluster) {
        return NoteBoard.in(cluster.dir(), cluster.id());
    }
}
