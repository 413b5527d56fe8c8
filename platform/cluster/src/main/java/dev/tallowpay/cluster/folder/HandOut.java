package dev.tallowpay.cluster.folder;

import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.files.Folders;
import dev.tallowpay.files.UserState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Names a folder from {@code init} and all its copies. A machine notes in the user's state directory which of those have
 * become a cluster on it, and that outlasts a folder which is replaced by an early copy.
 */
public record HandOut(Folder folder) {
    public void name() {
        if (id().isEmpty()) {
            folder.write(file(), UUID.randomUUID() + "\n");
        }
    }

    /** Says that the folder may be copied from now on, and has yet to begin its cluster. */
    public void issue(Instant now) {
        name();
        folder.write(file(), id().orElseThrow() + " " + now.truncatedTo(ChronoUnit.SECONDS) + "\n");
    }

    /** Empty for a folder that was made by its own first start. */
    public Optional<Instant> issued() {
        return word(1, Instant::parse);
    }

    public Optional<UUID> id() {
        return word(0, UUID::fromString);
    }

    /** Tells this copy from the others. It is drawn when it is first asked for. */
    public String copyId() {
        Path file = folder.run("copy-id");
        return folder.locked(() -> folder.text(file).orElseGet(() -> {
            String drawn = UUID.randomUUID().toString();
            folder.write(file, drawn);
            return drawn;
        }));
    }

    public boolean hasRunOnThisMachine() {
        return note().filter(Files::exists).isPresent();
    }

    /** For a copy that is to be a throwaway cluster of its own. */
    public void forget() {
        folder.delete(file());
    }

    void noteFounding() {
        try {
            Optional<Path> note = note().filter(Files::notExists);
            if (note.isPresent()) {
                Folders.create(UserState.dir());
                Folders.replace(note.get(), new byte[0]);
            }
        } catch (IOException | InputException notNoted) {
            // As in a read-only container. The other hosts still know.
        }
    }

    private Optional<Path> note() {
        return id().map(id -> UserState.dir().resolve("founded-" + id));
    }

    private <T> Optional<T> word(int place, Function<String, T> parser) {
        try {
            return folder.text(file())
                    .flatMap(text ->
                            Stream.of(text.split("\\s+", -1)).skip(place).findFirst())
                    .map(parser);
        } catch (IllegalArgumentException | DateTimeException e) {
            throw new InputException(file() + " is damaged; copy it from another host");
        }
    }

    private Path file() {
        return folder.dir().resolve("hand-out");
    }
}
