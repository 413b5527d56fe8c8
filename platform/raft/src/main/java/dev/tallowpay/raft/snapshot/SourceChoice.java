package dev.tallowpay.raft.snapshot;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;

/**
 * Which peer the next round asks. Each replica cuts and merges its own files, so what has come from one is of little
 * use with another. A rebuild therefore stays with its source, leader or not, across restarts too, until that fails it.
 */
final class SourceChoice {
    private static final Duration LEAST_PATIENCE = Duration.ofSeconds(1);
    private static final Duration TIME_TO_RESTART = Duration.ofSeconds(15);
    private static final Duration MOST_PATIENCE = Duration.ofMinutes(5);
    private static final int MOST_WAIT_PER_REFETCH = 16;

    private final Path file;
    private long lastIndex = -1;

    SourceChoice(Path file) {
        this.file = file;
    }

    /** The source of the files that are kept. */
    OptionalInt current() throws IOException {
        String text = Files.isRegularFile(file) ? Files.readString(file, ISO_8859_1) : "";
        return text.matches("\\d{1,9}") ? OptionalInt.of(Integer.parseInt(text)) : OptionalInt.empty();
    }

    void stayWith(int source) throws IOException {
        if (!current().equals(OptionalInt.of(source))) {
            Folders.replace(file, Integer.toString(source).getBytes(ISO_8859_1));
        }
    }

    /** A source that stands still may be cut off from the leader, and never reach its log. */
    void installed(long index) throws IOException {
        if (index <= lastIndex) {
            leave();
        } else {
            lastIndex = index;
        }
    }

    void leave() throws IOException {
        lastIndex = -1;
        Files.deleteIfExists(file);
    }

    /**
     * How long a silent source is waited for while another is on offer. The group may lack a quorum meanwhile, so it is
     * about as long as it would take to fetch everything again, and never for long where little is at stake.
     */
    static Duration patience(Duration refetch) {
        Duration wait = Collections.min(
                List.of(refetch.multipliedBy(MOST_WAIT_PER_REFETCH), refetch.plus(TIME_TO_RESTART), MOST_PATIENCE));
        return Collections.max(List.of(wait, LEAST_PATIENCE));
    }
}
