package dev.tallowpay.cluster.cut;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.cluster.InputException;
import dev.tallowpay.cluster.TokenKeyFiles;
import dev.tallowpay.cluster.cut.KeyNote.Source;
import dev.tallowpay.files.Sha256;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The token keys for a restore: the newest of the folder that took the backup, less any that it has retired. A copy of a
 * backup hears of no rotation, but the cluster's folder, the backup that it is a copy of and the user's {@link NoteBoard}
 * do. They also hear from other folders, and nothing tells a successor from a trial, or a folder that moved from a copy. So
 * if one of those has changed the keys, the operator must choose.
 *
 * @param found empty if every key that is left has been retired
 * @param disputed those of the retired keys that a folder which was not chosen still held
 * @param sources the backups that the restored cluster descends from
 */
record LatestKeys(Optional<Found> found, Set<String> retired, Set<String> disputed, List<Source> sources) {
    private static final int NAME_DIGITS = 8;

    record Found(TokenKeyFiles keys, Path place) {}

    /** One folder's account of which keys are good, by their fingerprints. */
    private record Claim(String inUse, Set<String> held, Set<String> retired, String description) {
        /** The same on every host that knows of these keys. */
        String name() {
            return Sha256.of(new TreeSet<>(held).toString().getBytes(UTF_8)).substring(0, NAME_DIGITS);
        }

        /** A folder that has only missed some of this one's changes does not. */
        boolean isDisputedBy(KeyNote other) {
            return other.retired().stream().anyMatch(key -> held.contains(key) && !retired.contains(key))
                    || other.held().stream().anyMatch(key -> !held.contains(key) && !retired.contains(key));
        }
    }

    /** @param choice one of the names that a refusal has offered */
    static LatestKeys of(Path backup, String cluster, Contents contents, Optional<String> choice) {
        Optional<Contents.Places> places = Optional.ofNullable(contents.places());
        List<Path> backups = Stream.concat(
                        Stream.of(backup.toAbsolutePath().normalize()),
                        places.map(known -> Path.of(known.backup())).stream())
                .toList();
        List<KeyNote> notes = newestFirst(backups, cluster);
        List<Claim> claims = claims(backup, contents, notes);
        Claim claim = choose(claims, choice);
        Set<String> disputed = claims.stream()
                .filter(other -> !other.name().equals(claim.name()))
                .flatMap(other -> other.held().stream())
                .filter(claim.retired()::contains)
                .collect(Collectors.toSet());
        TokenKeyFiles saved = contents.cluster().tokenKeys();
        Optional<Found> found = Stream.concat(
                        keysOf(notes.stream().filter(note -> note.held().equals(claim.held()))),
                        // The key that the folder last used may have been waiting when the backup was taken.
                        Stream.concat(Stream.of(saved), saved.using(claim.inUse()).stream())
                                .map(keys -> new Found(keys, backup)))
                .flatMap(each ->
                        each.keys().without(claim.retired()).map(keys -> new Found(keys, each.place())).stream())
                .findFirst();
        List<Source> sources = Stream.concat(
                        backups.stream().map(path -> new Source(cluster, path.toString())),
                        notes.stream().flatMap(note -> note.sources().stream()))
                .distinct()
                .toList();
        return new LatestKeys(found, claim.retired(), disputed, sources);
    }

    private static List<KeyNote> newestFirst(List<Path> backups, String cluster) {
        return Stream.concat(
                        backups.stream().map(backup -> NoteBoard.in(backup, cluster)),
                        Stream.of(NoteBoard.ofUser(cluster)))
                .flatMap(board -> board.notes().stream())
                .sorted(Comparator.comparing(KeyNote::instant).reversed())
                .map(KeyNote::refreshed)
                .toList();
    }

    /** That of the backup's own folder, and then those that dispute it and are newer than its gateways' last word. */
    private static List<Claim> claims(Path backup, Contents contents, List<KeyNote> notes) {
        List<KeyNote> own = notes.stream()
                .filter(note -> contents.wasTakenBy(note.author()))
                .toList();
        Claim original = new Claim(
                own.isEmpty()
                        ? contents.cluster().tokenKeys().inUse()
                        : own.getFirst().inUse(),
                own.isEmpty()
                        ? contents.cluster().tokenKeys().fingerprints()
                        : own.getFirst().held(),
                retiredBy(own.stream()),
                own.isEmpty() ? backup + ", as it was taken" : own.getFirst().folder() + ", which took the backup");
        Instant confirmed = own.stream()
                .map(note -> Instant.parse(note.confirmed()))
                .max(Comparator.naturalOrder())
                .orElse(Instant.EPOCH);
        Map<String, KeyNote> lastOfEach = new LinkedHashMap<>();
        notes.forEach(note -> lastOfEach.putIfAbsent(note.author(), note));
        Stream<Claim> rivals = lastOfEach.values().stream()
                .filter(note -> !own.contains(note) && note.instant().isAfter(confirmed) && original.isDisputedBy(note))
                .map(rival -> new Claim(
                        rival.inUse(),
                        rival.held(),
                        retiredBy(Stream.concat(own.stream(), Stream.of(rival))),
                        "%s, which had other keys at %s"
                                .formatted(rival.folder(), rival.instant().truncatedTo(ChronoUnit.SECONDS))));
        return Stream.concat(Stream.of(original), rivals).toList();
    }

    private static Claim choose(List<Claim> claims, Optional<String> choice) {
        if (choice.isEmpty() && claims.size() == 1) {
            return claims.getFirst();
        }
        List<Claim> chosen = claims.stream()
                .filter(claim -> choice.equals(Optional.of(claim.name())))
                .toList();
        if (chosen.isEmpty()) {
            String problem = choice.map(name -> "no token keys called " + name + " are known here")
                    .orElse(
                            "the token keys were changed in another folder, which may be the cluster's successor, or only a trial or a copy");
            throw new InputException(claims.stream()
                    .map(claim -> "\n  --token-keys %s  %s".formatted(claim.name(), claim.description()))
                    .collect(Collectors.joining(
                            "",
                            problem
                                    + ". Nothing was restored. Run this again with the option for the folder that served your callers last:",
                            "")));
        }
        Set<String> retired =
                chosen.stream().flatMap(claim -> claim.retired().stream()).collect(Collectors.toSet());
        Claim first = chosen.getFirst();
        return new Claim(first.inUse(), first.held(), retired, first.description());
    }

    private static Set<String> retiredBy(Stream<KeyNote> notes) {
        return notes.flatMap(note -> note.retired().stream()).collect(Collectors.toSet());
    }

    private static Stream<Found> keysOf(Stream<KeyNote> notes) {
        return notes.flatMap(note -> note.knownKeys().map(keys -> new Found(keys, Path.of(note.folder()))).stream());
    }
}
