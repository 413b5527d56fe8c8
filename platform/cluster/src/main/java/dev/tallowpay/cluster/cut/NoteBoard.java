package dev.tallowpay.cluster.cut;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tallowpay.cluster.Privacy;
import dev.tallowpay.files.Folders;
import dev.tallowpay.files.Sha256;
import dev.tallowpay.files.UserState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A place for the {@link KeyNote}s of one cluster's folders, and of those that were restored from its backups. */
record NoteBoard(Path dir) {
    private static final ObjectMapper JSON =
            new ObjectMapper().enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);
    private static final String NAME = "token-key-notes";
    private static final String SUFFIX = ".json";

    /** In a backup, or in a cluster's own folder. */
    static NoteBoard in(Path folder, String cluster) {
        return new NoteBoard(folder.resolve(NAME).resolve(cluster));
    }

    /** The user's, which is found by the cluster's identity alone and outlasts its folder and its backups. */
    static NoteBoard ofUser(String cluster) {
        return in(UserState.dir(), cluster);
    }

    /** Replaces the last note of the same folder. Commands need not take turns. */
    void post(KeyNote note) throws IOException {
        Folders.create(dir);
        Privacy.close(dir);
        Path draft = Files.write(Files.createTempFile(dir, ".", ".draft"), JSON.writeValueAsBytes(note));
        Folders.sync(draft);
        String name = Sha256.of(note.author().getBytes(UTF_8)) + SUFFIX;
        Files.move(draft, dir.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        Folders.sync(dir);
    }

    /** Those that can be read: a restore must work with whatever a disaster has left. */
    List<KeyNote> notes() {
        try (Stream<Path> files = Files.list(dir)) {
            return files.filter(file -> file.toString().endsWith(SUFFIX))
                    .flatMap(file -> read(file).stream())
                    .toList();
        } catch (IOException none) {
            return List.of();
        }
    }

    private static Optional<KeyNote> read(Path file) {
        try {
            if (!(JSON.readTree(Files.readAllBytes(file)) instanceof ObjectNode note)) {
                return Optional.empty();
            }
            // An earlier note lacks this, and its word of retired keys still counts.
            note.putIfAbsent("inUse", note.textNode(""));
            return Optional.of(JSON.treeToValue(note, KeyNote.class));
        } catch (IOException damaged) {
            return Optional.empty();
        }
    }
}
