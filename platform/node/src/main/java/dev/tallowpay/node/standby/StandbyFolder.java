package dev.tallowpay.node.standby;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;

/**
 * The files through which a standby is directed. An order is {@link #STOP}, {@link #FINISH}, or the configuration file of a
 * rehearsal's node to run. The standby repeats each order once it has carried it out.
 *
 * <p>It becomes a real node when its pid file is renamed to that node's. That is one step, so no killed command leaves it half done.
 */
public record StandbyFolder(Path dir) {
    /** Within a cluster's folder. */
    public static final Path PARENT = Path.of("run", "standbys");

    public static final String STOP = "stop";
    public static final String FINISH = "finish";

    /** All processes of a rehearsal give up after this. On a full machine it gets hardly any CPU. */
    public static final Duration LONGEST_REHEARSAL = Duration.ofMinutes(10);

    public static boolean isOne(Path path) {
        Path parent = path.getParent();
        return parent != null && parent.endsWith(PARENT);
    }

    public String name() {
        return String.valueOf(dir.getFileName());
    }

    public Path pidFile() {
        return dir.resolve("pid");
    }

    public void give(String order) {
        write("order", order);
    }

    public boolean hasDone(String order) {
        return read(dir.resolve("done")).equals(order);
    }

    public String order() {
        return read(dir.resolve("order"));
    }

    public void confirm(String order) {
        write("done", order);
    }

    /** Empty if there is no such file. */
    public static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (NoSuchFileException none) {
            return "";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void write(String name, String text) {
        try {
            Files.move(
                    Files.writeString(dir.resolve(name + ".draft"), text),
                    dir.resolve(name),
                    StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
