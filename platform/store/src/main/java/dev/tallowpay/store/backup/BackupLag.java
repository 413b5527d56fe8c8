package dev.tallowpay.store.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tallowpay.files.Folders;
import dev.tallowpay.overload.Clock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;

/**
 * The time since the archive could last restore a group, and the entries that it lacks. The leader measures both, and its followers
 * copy them, so they outlast an election. While the time is unusually long, a file says when it began, so it also outlasts a restart
 * of all. Any thread may use it.
 */
public final class BackupLag {
    private final Path file;
    private final Clock clock;
    private final InstantSource wallClock;
    private volatile long beganNanos;
    private volatile long shippedIndex;

    /** What the file says, or 0. For the thread that saves. */
    private long savedMs;

    public BackupLag(Path file, Clock clock, InstantSource wallClock) throws IOException {
        this.file = file;
        this.clock = clock;
        this.wallClock = wallClock;
        String saved = Files.exists(file) ? new String(Files.readAllBytes(file), US_ASCII) : "";
        savedMs = saved.matches("\\d{1,13}") ? Long.parseLong(saved) : 0;
        set(savedMs == 0 ? Duration.ZERO : Duration.ofMillis(Math.max(0, wallClock.millis() - savedMs)));
    }

    public Duration get() {
        return Duration.ofNanos(clock.nanos() - beganNanos);
    }

    /** It grows from there. */
    public void set(Duration lag) {
        beganNanos = clock.nanos() - lag.toNanos();
    }

    /** The entries before this one need not be kept for the backup. */
    public long shippedIndex() {
        return shippedIndex;
    }

    public void setShippedIndex(long index) {
        shippedIndex = index;
    }

    /** Writes only when a long lag begins, ends or is corrected. Call it from one thread. */
    void save() throws IOException {
        Duration lag = get();
        long beganMs = lag.compareTo(ContinuousBackup.USUAL_LAG) > 0 ? wallClock.millis() - lag.toMillis() : 0;
        if (Math.abs(beganMs - savedMs) > ContinuousBackup.USUAL_LAG.toMillis()) {
            if (beganMs == 0) {
                Files.deleteIfExists(file);
            } else {
                Folders.replace(file, Long.toString(beganMs).getBytes(US_ASCII));
            }
            savedMs = beganMs;
        }
    }
}
