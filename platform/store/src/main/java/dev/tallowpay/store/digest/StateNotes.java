package dev.tallowpay.store.digest;

import dev.tallowpay.files.Folders;
import dev.tallowpay.store.digest.wire.Digest;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * What comparisons have yet to settle about a state. The notes lie among its files, so they outlast a restart, and go when it is
 * replaced. One that cannot be saved counts until the process ends. Only the applying thread changes them.
 */
public final class StateNotes {
    private static final System.Logger LOG = System.getLogger(StateNotes.class.getName());
    private static final String DISPUTED = "disputed";
    private static final String COPIED = "copied";

    private final Supplier<Path> live;
    private volatile Optional<Digest> dispute;
    private volatile boolean copied;
    private volatile boolean replayed;

    /** @param live gives the flat folder of the state in use */
    public StateNotes(Supplier<Path> live) {
        this.live = live;
        dispute = read(live.get().resolve(DISPUTED));
        copied = Files.exists(live.get().resolve(COPIED));
    }

    public Optional<Digest> dispute() {
        return dispute;
    }

    /** Such a state repeats any fault of its source, so it is no second witness. */
    public boolean isCopied() {
        return copied;
    }

    public void setDispute(Optional<Digest> about) {
        if (about.isPresent() != dispute.isPresent()) {
            save(DISPUTED, about.map(Digest::toByteArray));
        }
        dispute = about;
    }

    /** Making it from the log once more would change nothing. */
    public boolean isReplayed() {
        return replayed;
    }

    /** A scan has found all voters alike, so it no longer matters where the state came from. */
    public void confirm() {
        replayed = false;
        setCopied(false);
    }

    private void setCopied(boolean now) {
        if (now != copied) {
            save(COPIED, Optional.of(new byte[0]).filter(_ -> now));
        }
        copied = now;
    }

    /** Another state's files have taken this one's place. */
    public void replaced(boolean byACopy) {
        dispute = Optional.empty();
        replayed = !byACopy;
        copied = false;
        setCopied(byACopy);
    }

    private void save(String name, Optional<byte[]> note) {
        Path file = live.get().resolve(name);
        try {
            if (note.isPresent()) {
                Folders.replace(file, note.get());
            } else {
                Files.deleteIfExists(file);
            }
        } catch (IOException e) {
            LOG.log(Level.WARNING, "Cannot save {0}: {1}", file, e.getMessage());
        }
    }

    /** A note that cannot be read still shows that there is a dispute. */
    private static Optional<Digest> read(Path file) {
        try {
            return Files.exists(file) ? Optional.of(Digest.parseFrom(Files.readAllBytes(file))) : Optional.empty();
        } catch (IOException e) {
            return Optional.of(Digest.getDefaultInstance());
        }
    }
}
