package dev.tallowpay.cluster.cut;

import dev.tallowpay.cluster.TokenKeyFiles;
import dev.tallowpay.cluster.cut.KeyNote.Source;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The newest token keys that a restore can find, less any that are known to be retired. A copy of a backup hears of no
 * rotation, but the cluster's folder, the backup that it is a copy of and the user's {@link NoteBoard} do, also from
 * clusters that were restored before. Such a cluster was only a trial if the original has taken a backup or rotated since.
 *
 * @param found empty if every key that is left has been retired
 * @param sources the backups that the restored cluster descends from
 */
record LatestKeys(Optional<Found> found, Set<String> retired, List<Source> sources) {
    record Found(TokenKeyFiles keys, Path place) {}

    static LatestKeys of(Path backup, String cluster, Contents contents) {
        Optional<Contents.Places> places = Optional.ofNullable(contents.places());
        List<Path> backups = Stream.concat(
                        Stream.of(backup.toAbsolutePath().normalize()),
                        places.map(known -> Path.of(known.backup())).stream())
                .toList();
        List<KeyNote> notes = notesThatCount(backups, cluster, Instant.parse(contents.began()));
        Set<String> retired =
                notes.stream().flatMap(note -> note.retired().stream()).collect(Collectors.toSet());
        Optional<Found> found = Stream.of(
                        keysOf(notes.stream().filter(note -> !note.cluster().equals(cluster))),
                        keysOf(notes.stream()),
                        Stream.of(new Found(contents.cluster().tokenKeys(), backup)))
                .flatMap(candidates -> candidates)
                .flatMap(each -> each.keys().without(retired).map(keys -> new Found(keys, each.place())).stream())
                .findFirst();
        List<Source> sources = Stream.concat(
                        backups.stream().map(path -> new Source(cluster, path.toString())),
                        notes.stream().flatMap(note -> note.sources().stream()))
                .distinct()
                .toList();
        return new LatestKeys(found, retired, sources);
    }

    /** The newest first. */
    private static List<KeyNote> notesThatCount(List<Path> backups, String cluster, Instant backedUp) {
        List<KeyNote> notes = Stream.concat(
                        backups.stream().map(backup -> NoteBoard.in(backup, cluster)),
                        Stream.of(NoteBoard.ofUser(cluster)))
                .flatMap(board -> board.notes().stream())
                .sorted(Comparator.comparing(KeyNote::instant).reversed())
                .toList();
        Instant lastHeard = notes.stream()
                .filter(note -> note.cluster().equals(cluster))
                .map(KeyNote::instant)
                .filter(backedUp::isBefore)
                .findFirst()
                .orElse(backedUp);
        return notes.stream()
                .filter(note -> note.cluster().equals(cluster) || note.instant().isAfter(lastHeard))
                .map(KeyNote::refreshed)
                .toList();
    }

    private static Stream<Found> keysOf(Stream<KeyNote> notes) {
        return notes.flatMap(note -> note.knownKeys().map(keys -> new Found(keys, Path.of(note.folder()))).stream());
    }
}
