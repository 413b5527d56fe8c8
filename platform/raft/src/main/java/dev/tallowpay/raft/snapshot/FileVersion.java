package dev.tallowpay.raft.snapshot;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** Changes whenever a file is written or replaced. All links to one file have the same. */
record FileVersion(Object inode, long bytes, FileTime written) {
    /** File systems tell the time in steps, and a second write within one would not show. */
    private static final Duration TIME_STEP = Duration.ofSeconds(1);

    /** Empty if the file has been written too lately to tell. */
    static Optional<FileVersion> of(Path file) throws IOException {
        Instant now = Instant.now();
        BasicFileAttributes found = Files.readAttributes(file, BasicFileAttributes.class);
        Duration age = Duration.between(found.lastModifiedTime().toInstant(), now);
        return age.abs().compareTo(TIME_STEP) > 0
                ? Optional.of(new FileVersion(found.fileKey(), found.size(), found.lastModifiedTime()))
                : Optional.empty();
    }
}
